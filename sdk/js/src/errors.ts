import type { Answer, Report } from "./types.js";

/** An error as the Go client hands it over. */
export interface Failure {
  kind: string;
  code: string;
  message: string;
  retryAfterMs?: number;
  lie?: string;
  evidence?: Uint8Array;
  unproven?: boolean;
  winner?: Answer;
  answer?: Answer;
  maybeSaved?: boolean;
  label?: Uint8Array;
  cause?: unknown;
}

/** What every error of the client extends. */
export class KeyferryError extends Error {
  override name = "KeyferryError";
  /** The finer reason, such as "unauthenticated" or "too-large". */
  readonly code: string;
  /** On an error from `monitor`, what it found before it failed. That is valid, and holds any alarm. */
  report?: Report;
  /** The label that an alarm is about, or else the only one that `monitor` could not check. */
  readonly label: Uint8Array | undefined;

  constructor(failure: Failure) {
    super(failure.message, "cause" in failure ? { cause: failure.cause } : {});
    this.code = failure.code;
    this.label = failure.label;
  }
}

/** The update may be saved. Repeat it with the same answer and value. Its `cause` says why the outcome is unknown. */
export class OutcomeUnknownError extends KeyferryError {
  override name = "OutcomeUnknownError";

  constructor(failure: Failure) {
    super(failure.lie ? { ...failure, cause: new MisbehaviorError(failure) } : failure);
  }
}

/** The log broke the protocol. Tell the user, and do not use the keys. */
export class MisbehaviorError extends KeyferryError {
  override name = "MisbehaviorError";
  readonly lie: string;
  /** Set if anyone can check the lie, with `keyferry evidence`. It holds no label. */
  readonly evidence: Uint8Array | undefined;
  /** It rests on bytes that the log has not signed, so a gateway may be at fault instead. */
  readonly unproven: boolean;

  constructor(failure: Failure) {
    super(failure);
    this.lie = failure.lie ?? "";
    this.evidence = failure.evidence;
    this.unproven = failure.unproven ?? false;
  }
}

/**
 * Another device wrote first, or may have. This call saved nothing.
 * Unless `maybeSaved`, merge with `winner` and `replace` it.
 */
export class ConflictError extends KeyferryError {
  override name = "ConflictError";
  readonly winner: Answer;
  /** An earlier call may have saved the value. `winner` may have revoked it, so do not make the same edit again. */
  readonly maybeSaved: boolean;

  constructor(failure: Failure) {
    super(failure);
    this.winner = failure.winner as Answer;
    this.maybeSaved = failure.maybeSaved ?? false;
  }
}

/** A recovery may have brought back a revoked key, so `lookup` and `sync` withhold the answer. */
export class RevertedError extends KeyferryError {
  override name = "RevertedError";
  /** The verified answer, for showing to the user, or for use once the user has checked it. */
  readonly answer: Answer;

  constructor(failure: Failure) {
    super(failure);
    this.answer = failure.answer as Answer;
  }
}

/** The log cannot answer now. It is no alarm. */
export class RefusedError extends KeyferryError {
  override name = "RefusedError";
  /** The least time worth waiting. */
  readonly retryAfterMs: number;

  constructor(failure: Failure) {
    super(failure);
    this.retryAfterMs = failure.retryAfterMs ?? 0;
  }
}

/** A lasting refusal, such as a wrong token or a value that is too large. `code` says which. */
export class RejectedError extends KeyferryError {
  override name = "RejectedError";
}

/** The directory's next log needs a newer app. It is no alarm. */
export class UnsupportedError extends KeyferryError {
  override name = "UnsupportedError";
}

/** The state is damaged, for another directory or in use ("locked"), or could not be read ("not-loaded") or saved ("not-saved"). Do not delete it silently. */
export class StateError extends KeyferryError {
  override name = "StateError";
}

/** The call's signal aborted it, or the client was closed. */
export class CancelledError extends KeyferryError {
  override name = "CancelledError";
}

/** `monitor` has used up its budget. Call it again to go on. */
export class PausedError extends KeyferryError {
  override name = "PausedError";
}

const classes: Record<string, typeof KeyferryError> = {
  "outcome-unknown": OutcomeUnknownError,
  misbehavior: MisbehaviorError,
  conflict: ConflictError,
  reverted: RevertedError,
  refused: RefusedError,
  rejected: RejectedError,
  unsupported: UnsupportedError,
  state: StateError,
  cancelled: CancelledError,
  paused: PausedError,
};

export function errorOf(failure: Failure): KeyferryError {
  return new (classes[failure.kind] ?? KeyferryError)(failure);
}
