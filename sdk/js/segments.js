// Go's linker cuts a program's data into 100,000 segments, to leave out runs of zeros. Their headers compress
// far worse than the zeros did, so putting it back in one piece makes the download a twelfth smaller.
import assert from "node:assert/strict";

const DATA_SECTION = 11;
const [I32_CONST, END] = [0x41, 0x0b];

class Reader {
  at = 0;

  constructor(bytes) {
    this.bytes = bytes;
  }

  take(length) {
    this.at += length;
    return this.bytes.subarray(this.at - length, this.at);
  }

  /** Reads a number in LEB128 that is not negative. */
  number() {
    const [byte] = this.take(1);
    return byte < 0x80 ? byte : byte - 0x80 + 0x80 * this.number();
  }
}

/** Writes LEB128 in five bytes, which serves for both its signed and its unsigned form. */
const number = (n) => [0, 7, 14, 21, 28].map((shift) => ((n >> shift) & 0x7f) | (shift < 28 ? 0x80 : 0));

function readSegment(reader) {
  assert.deepEqual([...reader.take(2)], [0, I32_CONST]);
  const offset = reader.number();
  assert.equal(reader.take(1)[0], END);
  return { offset, data: reader.take(reader.number()) };
}

function oneSegment(section) {
  const reader = new Reader(section);
  const segments = Array.from({ length: reader.number() }, () => readSegment(reader));
  const start = segments.reduce((least, { offset }) => Math.min(least, offset), Infinity);
  const end = segments.reduce((most, { offset, data }) => Math.max(most, offset + data.length), 0);
  const memory = Buffer.alloc(end - start);
  for (const { offset, data } of segments) memory.set(data, offset - start);
  return Buffer.concat([Buffer.from([1, 0, I32_CONST, ...number(start), END, ...number(memory.length)]), memory]);
}

/** Returns a WebAssembly module that starts with the same memory as the one given. */
export function joinSegments(module) {
  const reader = new Reader(module);
  const parts = [reader.take(8)];
  while (reader.at < module.length) {
    const [id] = reader.take(1);
    const section = reader.take(reader.number());
    const content = id === DATA_SECTION ? oneSegment(section) : section;
    parts.push(Buffer.from([id, ...number(content.length)]), content);
  }
  return Buffer.concat(parts);
}
