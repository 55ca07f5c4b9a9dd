/** The protocol's varints, cells, items and hashes. */

/**
 * Bytes, one to a character. Engines keep such a string as compactly as an array, and it can key a Map, go into
 * IndexedDB as it is, and be compared natively, which for UTF-8 is just the order that Postgres's "C" collation has.
 */
export type Bytes = string;

/** One string in an unusual inner form would make `bytes.charCodeAt` look the method up for each byte of all later ones. */
export const byteAt = (bytes: Bytes, at: number): number => "".charCodeAt.call(bytes, at);

export function fromArray(array: Uint8Array): Bytes {
  let bytes = "";
  for (let i = 0; i < array.length; i += 8192) {
    bytes += String.fromCharCode.apply(null, array.subarray(i, i + 8192) as unknown as number[]);
  }
  return bytes;
}

export function toArray(bytes: Bytes): Uint8Array {
  return new Uint8Array(bytes.length).map((_, i) => byteAt(bytes, i));
}

const beyondAscii = /[\x80-\uffff]/;
const decoder = globalThis.TextDecoder && new TextDecoder("utf-8", { ignoreBOM: true });
const encoder = new TextEncoder();

export const fromText = (text: string): Bytes => (beyondAscii.test(text) ? fromArray(encoder.encode(text)) : text);

export function toText(bytes: Bytes): string {
  if (!beyondAscii.test(bytes)) return bytes;
  if (decoder) return decoder.decode(toArray(bytes));
  // React Native has no TextDecoder before version 0.85.
  try {
    return decodeURIComponent(escape(bytes));
  } catch {
    return bytes; // it is not UTF-8, so it is not from a text column
  }
}

export function varint(n: number): Bytes {
  return n < 128 ? String.fromCharCode(n) : String.fromCharCode(128 + (n % 128)) + varint(Math.floor(n / 128));
}

export const cell = (bytes: Bytes | null): Bytes => (bytes === null ? "\0" : varint(bytes.length + 1) + bytes);
export const item = (table: number, bytes: Bytes): Bytes => varint(table) + varint(bytes.length) + bytes;

/** Consumes bytes that may be malformed, and throws if they are. */
export class Reader {
  readonly bytes: Bytes;
  at = 0;

  constructor(bytes: Bytes) {
    this.bytes = bytes;
  }

  get done(): boolean {
    return this.at >= this.bytes.length;
  }

  varint(): number {
    // Most have one byte, and the loop's numbers are doubles.
    if (byteAt(this.bytes, this.at) < 128) return byteAt(this.bytes, this.at++);
    for (let n = 0, scale = 1; !this.done && scale < 2 ** 56; scale *= 128) {
      const byte = byteAt(this.bytes, this.at++);
      n += (byte & 127) * scale;
      if (byte < 128) return n;
    }
    throw new RangeError("the bytes are cut short");
  }

  skip(length: number): void {
    if ((this.at += length) > this.bytes.length) throw new RangeError("the bytes are cut short");
  }

  take(length: number): Bytes {
    this.skip(length);
    return this.bytes.slice(this.at - length, this.at);
  }

  /** With `after`, it first passes over so many cells. */
  cell(after = 0): Bytes | null {
    while (after--) this.skip((this.varint() || 1) - 1);
    const length = this.varint();
    return length === 0 ? null : this.take(length - 1);
  }

  text(): string {
    return toText(this.take(this.varint()));
  }
}

export function forEachItem(items: Bytes, visit: (table: number, bytes: Bytes) => void): void {
  for (const reader = new Reader(items); !reader.done;) visit(reader.varint(), reader.take(reader.varint()));
}

export function splitCells(row: Bytes): (Bytes | null)[] {
  const cells = [];
  for (const reader = new Reader(row); !reader.done;) cells.push(reader.cell());
  return cells;
}

/** A slice keeps the whole of its string alive. This is a copy, so that one row does not keep a whole patch. */
export const detach = (bytes: Bytes): Bytes => (" " + bytes).slice(1);

/** Four tables, by which a CRC takes four bytes at a time. The nth has a byte's effect after n more. */
const castagnoli = Int32Array.from({ length: 1024 }, (_, i) => {
  let crc = i & 255;
  for (let bit = 0; bit < 8 + 8 * (i >> 8); bit++) crc = crc & 1 ? (crc >>> 1) ^ 0x82f63b78 : crc >>> 1;
  return crc;
});

/** A row's or a key's term in a digest. Like a digest, it is kept as a signed 32-bit integer. */
export function hash(table: number, bytes: Bytes): number {
  const { length } = bytes;
  let h = -1;
  let i = 0;
  for (; i + 4 <= length; i += 4) {
    h =
      castagnoli[768 + ((h ^ byteAt(bytes, i)) & 255)]! ^
      castagnoli[512 + (((h >>> 8) ^ byteAt(bytes, i + 1)) & 255)]! ^
      castagnoli[256 + (((h >>> 16) ^ byteAt(bytes, i + 2)) & 255)]! ^
      castagnoli[((h >>> 24) ^ byteAt(bytes, i + 3)) & 255]!;
  }
  for (; i < length; i++) h = castagnoli[(h ^ byteAt(bytes, i)) & 255]! ^ (h >>> 8);
  return mix((~h + Math.imul(table, 0x9e3779b1)) | 0);
}

/** The 32-bit finalizer of MurmurHash3. */
export function mix(h: number): number {
  h = Math.imul(h ^ (h >>> 16), 0x85ebca6b);
  h = Math.imul(h ^ (h >>> 13), 0xc2b2ae35);
  return h ^ (h >>> 16);
}
