// Loads the Go client, and carries calls to it. sdk/wasm is the other side.
import { errorOf, type Failure } from "./errors.js";
import { install } from "./runtime.js";
import type { Options } from "./types.js";

interface Call {
  id: number;
  device: number;
  method: string;
  args: object;
  resolve(result: never): void;
  reject(failure: Failure): void;
}

/** The functions that the Go program puts in its scope. */
interface Exports {
  call(call: Call): void;
  cancel(id: number): void;
}

/** One running Go program, which all clients share. */
export class Bridge {
  #lastId = 0;
  readonly #exports: Exports;

  constructor(exports: Exports) {
    this.#exports = exports;
  }

  newId(): number {
    return ++this.#lastId;
  }

  /** Any of the signals cancels the call. It still ends as Go says, since an update may have been saved. */
  async call<T>(device: number, method: string, args: object, signals: AbortSignal[] = []): Promise<T> {
    const id = this.newId();
    const cancel = () => this.#exports.cancel(id);
    for (const signal of signals) signal.addEventListener("abort", cancel);
    const awake = setInterval(() => {}, 1 << 30); // Node must not end while the call waits on one of Go's timers
    try {
      return await new Promise<T>((resolve, reject) => {
        this.#exports.call({ id, device, method, args, resolve, reject: (failure) => reject(errorOf(failure)) });
      });
    } finally {
      clearInterval(awake);
      for (const signal of signals) signal.removeEventListener("abort", cancel);
    }
  }
}

let loading: Promise<Bridge> | undefined;

/** Returns the one bridge. A load that failed is tried again by the next call. */
export function loadBridge(source: Options["wasm"]): Promise<Bridge> {
  loading ??= start(source ?? new URL("./keyferry.wasm", import.meta.url)).catch((error) => {
    loading = undefined;
    throw error;
  });
  return loading;
}

async function start(source: NonNullable<Options["wasm"]>): Promise<Bridge> {
  const scope = { Array, Date, Object, Uint8Array, TextDecoder, TextEncoder, crypto, performance, describe, nextTask };
  const go = install(scope);
  const bytes = typeof source === "string" || source instanceof URL ? await read(source) : source;
  const { instance } = await WebAssembly.instantiate(bytes, go.importObject);
  void go.run(instance); // runs main until it blocks, by when it has filled the scope
  return new Bridge(scope as unknown as Exports);
}

/** Resolves once the event loop has had a turn. A timer would not do, since a hidden tab gets one a second. */
function nextTask(): Promise<unknown> {
  return new Promise((resolve) => {
    if (typeof setImmediate === "function") return void setImmediate(resolve); // Node drains a port's messages in one turn
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => resolve(port1.close());
    port2.postMessage(null);
  });
}

/** Names whatever was thrown, without throwing. */
function describe(thrown: unknown): string {
  try {
    return String(thrown);
  } catch {
    return "an error with no text";
  }
}

async function read(url: string | URL): Promise<BufferSource> {
  if (String(url).startsWith("file:")) {
    const { readFile } = await import(/* webpackIgnore: true */ "node:fs/promises");
    return readFile(new URL(url));
  }
  const response = await fetch(url);
  if (!response.ok) throw new Error(`keyferry: ${url}: status ${response.status}`);
  return response.arrayBuffer();
}
