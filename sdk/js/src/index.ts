export { Client, open, type SyncResult } from "./client.js";
export {
  CancelledError,
  ConflictError,
  KeyferryError,
  MisbehaviorError,
  OutcomeUnknownError,
  PausedError,
  RefusedError,
  RejectedError,
  RevertedError,
  StateError,
  UnsupportedError,
} from "./errors.js";
export { deleteIndexedDBStorage, indexedDBStorage, memoryStorage } from "./storage.js";
export type * from "./types.js";
