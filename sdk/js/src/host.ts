// The app's network, storage and tokens, as the Go client calls them. Each is async, so none throws into Go.
import { bytes, list } from "./arguments.js";
import type { Options, StateRecord } from "./types.js";

export function hostOf(options: Options, closed: AbortSignal) {
  const { storage, fetch: send } = options;
  const tokens = options.tokens.bind(options);
  // The client abandons a slow request without cancelling it, and its socket would keep Node running.
  const open = new Set<AbortController>();
  closed.addEventListener("abort", () => {
    for (const request of open) request.abort();
  });
  return {
    token: async (label: Uint8Array | null) => {
      const token = await tokens(label);
      if (typeof token !== "string") throw new TypeError("tokens must return a string");
      return token;
    },
    load: async () => {
      const records = await storage.load();
      return list("what load returns", records).map((r) => ({
        key: bytes("a key", r.key),
        value: bytes("a value", r.value),
      }));
    },
    save: async (changes: StateRecord[]) => {
      closed.throwIfAborted(); // another client may have the storage by now
      await storage.save(changes);
    },
    send: (method: string, url: string, headers: Record<string, string>, body: Uint8Array<ArrayBuffer>) => {
      // A browser may otherwise keep an archive's file for days, and so hide new addresses or a notice.
      const init: RequestInit =
        method === "POST" ? { method, headers, body, redirect: "error" } : { method, headers, cache: "no-cache" };
      const controller = new AbortController();
      open.add(controller);
      controller.signal.addEventListener("abort", () => open.delete(controller));
      if (closed.aborted) controller.abort();
      return exchange(send ?? fetch, url, init, controller);
    },
  };
}

function exchange(send: NonNullable<Options["fetch"]>, url: string, init: RequestInit, controller: AbortController) {
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  const respond = async () => {
    const response = await send(url, { ...init, credentials: "omit", signal: controller.signal }).catch(explain);
    reader = response.body?.getReader();
    const headers = new Headers(response.headers);
    return { status: Number(response.status), header: (name: string) => headers.get(name) ?? "" };
  };
  const read = async () => {
    const chunk = (await reader?.read())?.value;
    return chunk && bytes("a response's body", chunk);
  };
  return { response: respond(), read, abort: () => controller.abort() };
}

/** Node says only "fetch failed", and keeps the reason, such as an unknown authority, in the cause. */
function explain(error: unknown): never {
  if (error instanceof Error && error.cause instanceof Error) {
    throw new Error(`${error.message}: ${error.cause.message}`, { cause: error });
  }
  throw error;
}
