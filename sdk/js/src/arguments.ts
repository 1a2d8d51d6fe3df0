// A value of the wrong type would stop the Go program, and with it every client. These refuse it first.
import type { Answer, Bytes } from "./types.js";

export function bytes(name: string, value: Bytes): Uint8Array {
  if (typeof value === "string") {
    // TextEncoder would turn different halves of surrogate pairs into one label.
    if (/\p{Surrogate}/u.test(value)) throw new TypeError(`keyferry: ${name} is not well-formed text`);
    return new TextEncoder().encode(value);
  }
  if (Object.prototype.toString.call(value) === "[object Uint8Array]") return new Uint8Array(value);
  throw new TypeError(`keyferry: ${name} must be a string or a Uint8Array`);
}

export function count(name: string, value: number): number {
  if (Number.isSafeInteger(value) && value >= 0) return value;
  throw new TypeError(`keyferry: ${name} must be a whole number, zero or more`);
}

/** Array.from would take any other object, such as a promise, for an empty list. */
export function list<T>(name: string, value: Iterable<T>): T[] {
  if (typeof value === "object" && value !== null && Symbol.iterator in value) return [...value];
  throw new TypeError(`keyferry: ${name} must be an array`);
}

export function answer({ head, label, version, value, outcome, ...flags }: Answer): Answer {
  for (const name of ["log", "size", "timestampMs"] as const) count(name, head[name]);
  for (const name of Object.keys(flags) as (keyof typeof flags)[]) flags[name] = Boolean(flags[name]);
  const checked = { label: bytes("label", label), version: count("version", version), value: bytes("value", value) };
  const { logId, root, sealed } = head;
  return {
    ...flags,
    ...checked,
    outcome: String(outcome ?? "0".repeat(64)), // an app may have stored the answer under release 0.5.0
    head: { ...head, logId: String(logId), root: String(root), sealed: Boolean(sealed) },
  };
}
