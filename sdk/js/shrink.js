// Makes the WebAssembly module that Go's linker wrote smaller to download.
import assert from "node:assert/strict";

const [CUSTOM_SECTION, TYPE_SECTION, IMPORT_SECTION, FUNCTION_SECTION] = [0, 1, 2, 3];
const [START_SECTION, CODE_SECTION, DATA_SECTION] = [8, 10, 11];
const FUNCTION_NAMES = 1;
const [UNREACHABLE, I32_CONST, END] = [0x00, 0x41, 0x0b];
const MEMORY_COPY = [0xfc, 10, 0, 0];
const TAKES_AND_RETURNS_NOTHING = [0x60, 0, 0];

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

  /** Reads a length and then that many bytes. */
  sized() {
    return this.take(this.number());
  }

  /** Reads a count and then that many items. */
  list(item) {
    return Array.from({ length: this.number() }, item);
  }
}

/** Writes LEB128 in five bytes, which serves for both its signed and its unsigned form. */
const number = (n) => [0, 7, 14, 21, 28].map((shift) => ((n >> shift) & 0x7f) | (shift < 28 ? 0x80 : 0));

/** Writes unsigned LEB128 in as few bytes as it needs. */
const shortNumber = (n) => (n < 0x80 ? [n] : [(n & 0x7f) | 0x80, ...shortNumber(n >> 7)]);

function readSegment(reader) {
  assert.deepEqual([...reader.take(2)], [0, I32_CONST]);
  const offset = reader.number();
  assert.equal(reader.take(1)[0], END);
  return { offset, data: reader.sized() };
}

// Go's linker cuts a program's data into 100,000 segments, to leave out runs of zeros. Their headers compress
// far worse than the zeros did, so putting it back in one piece makes the download a twelfth smaller.
function oneSegment(section) {
  const reader = new Reader(section);
  const segments = reader.list(() => readSegment(reader));
  const start = segments.reduce((least, { offset }) => Math.min(least, offset), Infinity);
  const end = segments.reduce((most, { offset, data }) => Math.max(most, offset + data.length), 0);
  const memory = Buffer.alloc(end - start);
  for (const { offset, data } of segments) memory.set(data, offset - start);
  return Buffer.concat([Buffer.from([1, 0, I32_CONST, ...number(start), END, ...number(memory.length)]), memory]);
}

const sized = (bytes) => Buffer.concat([Buffer.from(shortNumber(bytes.length)), bytes]);

/** Returns the names of the module's own functions, in the order of their bodies. Go imports only functions. */
function functionNames(sections) {
  const imported = new Reader(sections.find(({ id }) => id === IMPORT_SECTION).content).number();
  const section = new Reader(sections.find(holdsNames).content);
  section.sized();
  assert.equal(section.take(1)[0], FUNCTION_NAMES);
  const reader = new Reader(section.sized());
  return reader.list((_, i) => {
    assert.equal(reader.number(), imported + i);
    return reader.sized().toString();
  });
}

const holdsNames = ({ id, content }) => id === CUSTOM_SECTION && new Reader(content).sized().toString() === "name";

function withTraps(section, names, unused) {
  const reader = new Reader(section);
  const trap = Buffer.from([0, UNREACHABLE, END]);
  const bodies = reader.list(() => reader.sized()).map((body, i) => sized(unused.test(names[i]) ? trap : body));
  return Buffer.concat([Buffer.from(number(bodies.length)), ...bodies]);
}

/** Adds an item to a section that is a list, and returns the item's index. */
function append(section, item) {
  const reader = new Reader(section.content);
  const count = reader.number();
  section.content = Buffer.concat([
    Buffer.from(number(count + 1)),
    reader.bytes.subarray(reader.at),
    Buffer.from(item),
  ]);
  return count;
}

// Gzip cannot see that two distant parts of the data are equal. So the second is left out, and the module copies the first as it starts.
function shipOnce(sections, { prefix, length }) {
  const section = (wanted) => sections.find(({ id }) => id === wanted);
  const reader = new Reader(section(DATA_SECTION).content);
  const [{ offset, data }] = reader.list(() => readSegment(reader));
  const from = data.indexOf(prefix);
  const to = data.indexOf(data.subarray(from, from + length), from + length);
  assert.ok(from >= 0 && to >= 0, "the module no longer has that table twice");
  data.fill(0, to, to + length);

  const operands = [offset + to, offset + from, length].flatMap((n) => [I32_CONST, ...number(n)]);
  const type = append(section(TYPE_SECTION), TAKES_AND_RETURNS_NOTHING);
  const index = append(section(FUNCTION_SECTION), number(type));
  append(section(CODE_SECTION), sized(Buffer.from([0, ...operands, ...MEMORY_COPY, END])));
  const imported = new Reader(section(IMPORT_SECTION).content).number();
  const place = sections.findIndex(({ id }) => id > START_SECTION);
  sections.splice(place, 0, { id: START_SECTION, content: Buffer.from(number(imported + index)) });
}

/**
 * Returns a module that starts with the same memory as the one given, and has no table of names.
 * Each function whose name matches `unused` stops the program if it is called.
 * `repeated` has the first bytes and the length of a table that the data holds twice.
 */
export function shrink(module, unused, repeated) {
  const reader = new Reader(module);
  const header = reader.take(8);
  const sections = [];
  while (reader.at < module.length) sections.push({ id: reader.take(1)[0], content: reader.sized() });
  const rewrite = {
    [DATA_SECTION]: oneSegment,
    [CODE_SECTION]: (code) => withTraps(code, functionNames(sections), unused),
  };
  const kept = sections
    .filter((section) => !holdsNames(section))
    .map(({ id, content }) => ({ id, content: rewrite[id]?.(content) ?? content }));
  shipOnce(kept, repeated);
  return Buffer.concat([header, ...kept.flatMap(({ id, content }) => [Buffer.from([id]), sized(content)])]);
}
