import { answer, bytes, count, list } from "./arguments.js";
import { type Bridge, loadBridge } from "./bridge.js";
import { CancelledError, errorOf, type Failure, type KeyferryError } from "./errors.js";
import { hostOf } from "./host.js";
import type {
  Answer,
  Bytes,
  CallOptions,
  LogStatus,
  MonitorOptions,
  Options,
  Progress,
  Report,
  StateStorage,
} from "./types.js";

/** The outcome for one label of `sync`. */
export type SyncResult = { answer: Answer; error?: undefined } | { answer?: undefined; error: KeyferryError };

/** Returns a device's client for the directory that a bundle describes. It asks the directory nothing. */
export function open(options: Options): Promise<Client> {
  return Client.open(options);
}

/** One device. Its calls may run side by side. */
export class Client {
  readonly #bridge: Bridge;
  readonly #id: number;
  readonly #storage: StateStorage;
  readonly #running = new Map<AbortController, Promise<unknown>>();
  readonly #reports = new WeakMap<Report, number>();
  readonly #closed: AbortController;
  #closing: Promise<void> | undefined;

  private constructor(bridge: Bridge, storage: StateStorage, closed: AbortController) {
    this.#bridge = bridge;
    this.#id = bridge.newId();
    this.#storage = storage;
    this.#closed = closed;
  }

  /** The same as the function `open`. */
  static async open(options: Options): Promise<Client> {
    const { bundle, storage, pins = [] } = options;
    if (typeof storage?.load !== "function" || typeof options.tokens !== "function") {
      throw new TypeError('keyferry: open needs tokens, and a storage such as await indexedDBStorage("directory")');
    }
    try {
      // All of the options are read before the first wait, since the app may go on to reuse the object.
      const parsed = typeof bundle === "object" && !ArrayBuffer.isView(bundle);
      const closed = new AbortController();
      const args = {
        bundle: bytes("bundle", parsed ? JSON.stringify(bundle) : (bundle as Bytes)),
        pins: list("pins", pins).map((p) => ({
          log: String(p.log),
          size: count("size", p.size),
          root: String(p.root),
        })),
        region: String(options.region ?? ""),
        host: hostOf(options, closed.signal),
      };
      const client = new Client(await loadBridge(options.wasm), storage, closed);
      await client.#call("open", args);
      return client;
    } catch (error) {
      await storage.close?.();
      throw error;
    }
  }

  /** Returns the current value, or proves that there is none. It rejects a revived one with `RevertedError`. */
  async lookup(label: Bytes, options?: CallOptions): Promise<Answer> {
    return this.#call("lookup", { label: bytes("label", label) }, options);
  }

  /** Returns one version in one log, which may be a tombstone. */
  async lookupVersion(log: number, label: Bytes, version: number, options?: CallOptions): Promise<Answer> {
    const args = { log: count("log", log), label: bytes("label", label), version: count("version", version) };
    return this.#call("lookupVersion", args, options);
  }

  /** Looks up many labels in few requests. Each has its own result, in order, so check each for an error. */
  async sync(labels: Bytes[], options?: CallOptions): Promise<SyncResult[]> {
    if (!Array.isArray(labels)) throw new TypeError("keyferry: labels must be an array");
    const args = { labels: Array.from(labels, (label) => bytes("label", label)) };
    const results = await this.#call<{ answer: Answer; failure?: Failure }[]>("sync", args, options);
    return results.map((r) => (r.failure ? { error: errorOf(r.failure) } : { answer: r.answer }));
  }

  /** Starts watching a label, or catches up on it, and returns its value. */
  async own(label: Bytes, options?: CallOptions): Promise<Answer> {
    return this.#call("own", { label: bytes("label", label) }, options);
  }

  /** Starts watching a new account's label from version 0, so that no first value is taken on trust. It needs no token. */
  async ownNew(label: Bytes, options?: CallOptions): Promise<void> {
    await this.#call("ownNew", { label: bytes("label", label) }, options);
  }

  /**
   * Stores that the account service is about to be asked to write a value to an owned label. `monitor` then does not
   * report it as the next version, and raises an alarm if it is missing after the deadline, which is a time as from
   * `Date.now()`. It makes no request.
   */
  async expect(label: Bytes, value: Bytes, deadlineMs: number): Promise<void> {
    const args = { label: bytes("label", label), value: bytes("value", value) };
    await this.#call("expect", { ...args, deadlineMs: count("deadlineMs", deadlineMs) });
  }

  /** Withdraws the expectation of a value that the account service has refused. */
  async unexpect(label: Bytes, value: Bytes): Promise<void> {
    await this.#call("unexpect", { label: bytes("label", label), value: bytes("value", value) });
  }

  /** Stops watching a label. */
  async disown(label: Bytes): Promise<void> {
    await this.#call("disown", { label: bytes("label", label) });
  }

  /**
   * Saves a value in place of an answer from any call, and owns the label from then on.
   * It conflicts if any version has been written since `previous`, or may have been.
   */
  async replace(previous: Answer, value: Bytes, options?: CallOptions): Promise<Answer> {
    return this.#call("replace", { previous: answer(previous), value: bytes("value", value) }, options);
  }

  /** Catches up with every log. Call it when the app wakes, and at least once a week. An error has the `report`. */
  async monitor(options: MonitorOptions = {}): Promise<Report> {
    const args = { report: this.#bridge.newId(), budget: budgetOf(options) };
    const { report, failure } = await this.#call<{ report: Report; failure?: Failure }>("monitor", args, options);
    this.#reports.set(report, args.report);
    if (failure) throw Object.assign(errorOf(failure), { report });
    return report;
  }

  /**
   * Given a report, says that the user has been told of its changes, and lifts their alarms. Given the answer of
   * `replace`, or a conflict's winner, says that the app has recorded it and will not repeat that call. Given the answer
   * of a `RevertedError`, says that the user has checked that value with its owner.
   */
  async acknowledge(result: Report | Answer): Promise<void> {
    const report = this.#reports.get(result as Report);
    if (report !== undefined) await this.#call("acknowledge", { report });
    else if ((result as Answer)?.head) await this.#call("acknowledgeAnswer", { answer: answer(result as Answer) });
    else throw new TypeError("keyferry: acknowledge needs an answer, or a report from this client");
  }

  /** Returns where the device stands with each log. It makes no request. */
  logs(): Promise<LogStatus[]> {
    return this.#call("logs", {});
  }

  /** Returns this device's view, for another to `compare`. It holds no label. */
  testify(options?: CallOptions): Promise<Uint8Array> {
    return this.#call("testify", {}, options);
  }

  /** Rejects with a MisbehaviorError if the other device was shown a fork. */
  async compare(testimony: Uint8Array, options?: CallOptions): Promise<void> {
    await this.#call("compare", { testimony: bytes("testimony", testimony) }, options);
  }

  /** Tells the registrar of each closed log, under the 32-byte seed of an Ed25519 key. Returns how many it counted. */
  async attest(seed: Uint8Array, options?: CallOptions): Promise<number> {
    return this.#call("attest", { seed: bytes("seed", seed) }, options);
  }

  /** Cancels the calls under way, waits for them, and closes the storage. */
  close(): Promise<void> {
    this.#closing ??= this.#close();
    return this.#closing;
  }

  async #close(): Promise<void> {
    for (const controller of this.#running.keys()) controller.abort();
    await Promise.allSettled(this.#running.values());
    await this.#bridge.call(this.#id, "close", {});
    this.#closed.abort();
    await this.#storage.close?.();
  }

  async #call<T>(method: string, args: object, { signal }: CallOptions = {}): Promise<T> {
    if (this.#closing || signal?.aborted) {
      const message = this.#closing ? "the client is closed" : "the call was aborted";
      throw new CancelledError({ kind: "cancelled", code: "unavailable", message });
    }
    const controller = new AbortController();
    const call = this.#bridge.call<T>(this.#id, method, args, [controller.signal, ...(signal ? [signal] : [])]);
    this.#running.set(controller, call);
    return call.finally(() => this.#running.delete(controller));
  }
}

function budgetOf({ timeMs, bytes, onProgress }: MonitorOptions) {
  if (timeMs === undefined && bytes === undefined && onProgress === undefined) return undefined;
  if (onProgress != null && typeof onProgress !== "function") {
    throw new TypeError("keyferry: onProgress must be a function");
  }
  return {
    timeMs: count("timeMs", timeMs ?? 0),
    bytes: count("bytes", bytes ?? 0),
    // In a task of its own, what the app throws cannot reach Go.
    progress: (progress: Progress) => queueMicrotask(() => onProgress?.(progress)),
  };
}
