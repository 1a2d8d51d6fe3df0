import { StateError } from "./errors.js";
import type { StateRecord, StateStorage } from "./types.js";

const STORE = "records";

/**
 * Keeps the state only as long as this object. A device that forgets can be rolled back unnoticed,
 * so it suits tests.
 */
export function memoryStorage(): StateStorage {
  const records = new Map<string, StateRecord>();
  return {
    load: async () => [...records.values()],
    save: async (changes) => {
      for (const change of changes) {
        if (change.value.length > 0) records.set(change.key.join(), change);
        else records.delete(change.key.join());
      }
    },
  };
}

/**
 * Keeps the state in an IndexedDB database. Two clients on one state would undo each other's saves,
 * so while one has it open, in any tab or worker, this rejects with a StateError.
 */
export async function indexedDBStorage(name: string): Promise<StateStorage> {
  const unlock = await lock(name);
  const database = await openDatabase(name).catch(async (error) => {
    await unlock();
    throw new StateError({ kind: "state", code: "invalid", message: `cannot open "${name}": ${error}`, cause: error });
  });
  return {
    load: () => result(database.transaction(STORE).objectStore(STORE).getAll()),
    save: (changes) => save(database, changes),
    close: () => {
      database.close();
      return unlock();
    },
  };
}

/** Resolves to the function that releases the lock. The browser releases it when the page goes. */
function lock(name: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const released: Promise<unknown> = navigator.locks.request(`keyferry:${name}`, { ifAvailable: true }, (held) => {
      if (!held) return reject(new StateError({ kind: "state", code: "locked", message: `"${name}" is in use` }));
      return new Promise<void>((release) =>
        resolve(async () => {
          release();
          await released;
        }),
      );
    });
    released.catch(reject);
  });
}

function openDatabase(name: string): Promise<IDBDatabase> {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE, { keyPath: "key" });
  return result(request);
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function save(database: IDBDatabase, changes: StateRecord[]): Promise<void> {
  return new Promise((resolve, reject) => {
    const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    transaction.onabort = () => reject(transaction.error);
    const store = transaction.objectStore(STORE);
    for (const change of changes) {
      if (change.value.length > 0) store.put(change);
      else store.delete(change.key as Uint8Array<ArrayBuffer>);
    }
  });
}
