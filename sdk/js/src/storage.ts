import { StateError } from "./errors.js";
import type { StateRecord, StateStorage } from "./types.js";

const STORE = "records";
/** A page's busy worker runs on, with its lock, for some seconds after a reload. */
const LOCK_WAIT_MS = 5000;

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
 * so while one has it open, in any tab or worker, this rejects with a StateError after a few seconds.
 * It also does if the database has existed and is gone, since a browser deletes one that it finds damaged.
 */
export async function indexedDBStorage(name: string): Promise<StateStorage> {
  const unlock = await lock(name);
  let database = await openFirst(name).catch(async (error) => {
    await unlock();
    const code = error?.message === LOST ? "invalid" : "not-loaded";
    throw new StateError({ kind: "state", code, message: `cannot open "${name}": ${error}`, cause: error });
  });
  let closed = false;
  // Browsers close the connections of pages in the background, not always with an event. Both uses are safe to repeat.
  const connected = async <T>(use: (database: IDBDatabase) => Promise<T>): Promise<T> => {
    try {
      return await use(database);
    } catch (error) {
      if (closed) throw error;
      database.close();
      database = await openDatabase(name, `"${name}" was deleted while it was in use`);
      if (closed) database.close();
      return use(database);
    }
  };
  return {
    load: () => connected((database) => result(database.transaction(STORE).objectStore(STORE).getAll())),
    save: (changes) => connected((database) => save(database, changes)),
    close: () => {
      closed = true;
      database.close();
      return unlock();
    },
  };
}

/**
 * Deletes a state, or the note of one that is lost, so that the next client is a new device. That device takes
 * whatever keys it finds on trust, so tell the user first.
 */
export async function deleteIndexedDBStorage(name: string): Promise<void> {
  const unlock = await lock(name);
  try {
    await result(indexedDB.deleteDatabase(name));
    await caches.delete(markOf(name));
  } finally {
    await unlock();
  }
}

/** An empty cache of this name says that the database has existed. Damage to IndexedDB leaves it in place. */
const markOf = (name: string) => `keyferry:${name}`;

const LOST = "it is gone, as after damage on the disk; tell the user, and call deleteIndexedDBStorage to start again";

async function openFirst(name: string): Promise<IDBDatabase> {
  const database = await openDatabase(name, (await caches.has(markOf(name))) ? LOST : undefined);
  await caches.open(markOf(name)).catch((error) => {
    database.close();
    throw error;
  });
  return database;
}

/** Resolves to the function that releases the lock. The browser releases it when the page goes. */
function lock(name: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const signal = AbortSignal.timeout(LOCK_WAIT_MS);
    const hold = () =>
      new Promise<void>((release) =>
        resolve(async () => {
          release();
          await released;
        }),
      );
    const released: Promise<unknown> = navigator.locks.request(`keyferry:${name}`, { signal }, hold);
    released.catch((error) =>
      reject(
        signal.aborted ? new StateError({ kind: "state", code: "locked", message: `"${name}" is in use` }) : error,
      ),
    );
  });
}

/** Makes a database that is missing, unless it is given the message to reject with instead. */
function openDatabase(name: string, ifMissing?: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => {
      if (!ifMissing) return request.result.createObjectStore(STORE, { keyPath: "key" });
      reject(new Error(ifMissing));
      return request.transaction?.abort();
    };
    result(request).then(resolve, reject);
  });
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
