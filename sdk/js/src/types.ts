/** A label or a value. Text stands for its UTF-8 bytes, with no normalization. */
export type Bytes = string | Uint8Array;

/** A signed tree head that is consistent with every other that this device has accepted. */
export interface Head {
  /** The log's place in the directory's chain, from zero. */
  log: number;
  /** The hash of the log's configuration, in hex. */
  logId: string;
  size: number;
  /** In hex. */
  root: string;
  /** Reads may be stale, and this says how stale. It is zero for a head from an archive. */
  timestampMs: number;
  /** This is the log's final head. */
  sealed: boolean;
}

/** A verified statement about a label. If `found`, `erased` and `moved` are all false, it is proven absent. */
export interface Answer {
  head: Head;
  label: Uint8Array;
  found: boolean;
  /** Versions start again from zero in each log. */
  version: number;
  value: Uint8Array;
  /** The version marks the erasure of the account. */
  erased: boolean;
  /** The version is a tombstone. Only `lookupVersion` returns one. */
  moved: boolean;
  /** A recovery may have taken the label back from what this device last saw. Set until the label is checked. */
  reverted: boolean;
  /** @deprecated Always false. After an unconfirmed seal, a call rejects with `UnsupportedError`. */
  unconfirmed: boolean;
  /** Names the call of `replace` that ended with this answer, or a `RevertedError`'s check, for `acknowledge`. */
  outcome: string;
}

/** Where a device stands with one log. */
export interface LogStatus {
  head: Head;
  /** "none" is for a log that was retired before this device began. */
  history: "open" | "closed" | "unverified" | "none";
  /** The device has no proof that other phones were shown this log's move. */
  unconfirmed: boolean;
  /** The size up to which a request with no token was shown the same history. */
  compared: number;
  /** If it is not empty, why the last such comparison could not be made. Warn if that lasts for weeks. */
  uncompared: string;
}

/** A version of an owned label that this device neither wrote nor expected, an alarm, or a caveat. */
export interface Change {
  log: number;
  label: Uint8Array;
  version: number;
  value: Uint8Array;
  erased: boolean;
  /** The value is missing, with no proof of an erasure. A later `monitor` reports the version again if it gets the value. */
  withheld: boolean;
  /** If it is not empty, no honest log makes this change. It is an alarm. */
  lie: string;
  /** If it is not empty, the device took this on the operator's word. Most caveats have no label. */
  caveat: string;
  /** Of a fork, for `keyferry evidence`. Otherwise it is empty. */
  evidence: Uint8Array;
}

/** What `monitor` found. */
export interface Report {
  logs: LogStatus[];
  /** The current value of each owned label. */
  owned: Answer[];
  /** Every change that has not been acknowledged, oldest first. Show them to the user. */
  changes: Change[];
}

/** A sealed log's final head, as `keyferry migrate seal` prints it. */
export interface Pin {
  log: string;
  size: number;
  root: string;
}

/** One piece of a device's state. Saving an empty value deletes its key. */
export interface StateRecord {
  key: Uint8Array;
  value: Uint8Array;
}

/** Keeps a device's state. One client uses it at a time, and makes one call at a time. */
export interface StateStorage {
  load(): Promise<StateRecord[]>;
  /** Resolves once the changes would survive a crash. A failure must leave all of them applied, or none. */
  save(changes: StateRecord[]): Promise<void>;
  /** Called when the client is closed, or fails to open. */
  close?(): void | Promise<void>;
}

export interface Options {
  /** The directory's public.json, built into the app: its text, or the parsed object. */
  bundle: Bytes | object;
  storage: StateStorage;
  /** Returns the owner's token for a label, or a lookup token for null. It is asked on every request, so cache. */
  tokens(label: Uint8Array | null): string | Promise<string>;
  pins?: Pin[];
  /** The directory's region that is nearest to the device. Requests start there, and go elsewhere when it fails. */
  region?: string;
  /** Replaces the global fetch. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
  /** Where keyferry.wasm is, or its bytes, if it is not beside this module. Only the first `open` loads it. */
  wasm?: string | URL | BufferSource;
}

export interface CallOptions {
  signal?: AbortSignal;
}

/** How far one call of `monitor` has got. */
export interface Progress {
  /** The log being monitored. */
  log: number;
  /** How many labels have yet to be checked in it. Checking some can add others. */
  left: number;
  roundTrips: number;
  bytes: number;
}

/** With any of these three, `monitor` goes on from where such a call last stopped, even in another page. */
export interface MonitorOptions extends CallOptions {
  /** Ends the call with a PausedError after this long. Zero is no bound. */
  timeMs?: number;
  /** Ends it between round trips, once it has used this many bytes and saved something new. Zero is no bound. */
  bytes?: number;
  /** Called before each round trip, and at the end. */
  onProgress?(progress: Progress): void;
}
