/**
 * Describes a replica's rows in 34 bits each, or if brief in about 14, for a node that cannot trust the replica's version.
 * The node answers with a bitmap of the rows to keep. protocol/README.md specifies the bytes, under "Resuming".
 */
import { byteAt, fromArray, mix, varint, type Bytes } from "../replica/bytes.ts";
import { repeating } from "../slices.ts";

/** The high and the low half, unsigned. */
export type Fingerprint = readonly [number, number];

/** 64-bit FNV-1a of the table's name in UTF-8, a zero byte and the row, with its halves then mixed into each other. */
export function fingerprint(table: Bytes, row: Bytes): Fingerprint {
  let high = 0xcbf29ce4;
  let low = 0x84222325;
  for (const bytes of [table, "\0", row]) {
    for (let i = 0; i < bytes.length; i++) {
      // The prime is 2^40 + 0x1b3. The product with the low half has at most 41 bits, so it is exact.
      low = (low ^ byteAt(bytes, i)) >>> 0;
      const product = low * 0x1b3;
      high = (Math.imul(high, 0x1b3) + (low << 8) + Math.floor(product / 2 ** 32)) | 0;
      low = product >>> 0;
    }
  }
  low = mix(low ^ mix(high));
  return [mix((high + low) | 0) >>> 0, low >>> 0];
}

/**
 * HalfSipHash-2-4 of the same bytes, with a key of 8 bytes that only the node is told. Unlike FNV, it lets nobody prepare
 * two versions of a row that would be taken for each other.
 */
export function saltedFingerprint(salt: Bytes, table: Bytes, row: Bytes): Fingerprint {
  let a = wordAt(salt, 0);
  let d = wordAt(salt, 4);
  let b = d ^ 0xee;
  let c = a ^ 0x6c796765;
  d ^= 0x74656462;
  const length = table.length + 1 + row.length;
  const bytes = [table, row, "\0\0\0"].join("\0"); // unlike a sum of strings, this is read with no detour
  const words = (length >> 2) + 1;
  let low = 0;
  // Each turn has two rounds. One takes each word, and two more give each half. A closure for them would box the state.
  for (let turn = 0; turn < words + 4; turn++) {
    const word = turn < words ? wordAt(bytes, 4 * turn) | (turn === words - 1 ? length << 24 : 0) : 0;
    if (turn === words) c ^= 0xee;
    if (turn === words + 2) {
      low = b ^ d;
      b ^= 0xdd;
    }
    d ^= word;
    for (let round = 0; round < 2; round++) {
      a = (a + b) | 0;
      b = rotate(b, 5) ^ a;
      c = (c + d) | 0;
      d = rotate(d, 8) ^ c;
      a = (rotate(a, 16) + d) | 0;
      d = rotate(d, 7) ^ a;
      c = (c + b) | 0;
      b = rotate(b, 13) ^ c;
      c = rotate(c, 16);
    }
    a ^= word;
  }
  return [(b ^ d) >>> 0, low >>> 0];
}

export function newSalt(): Bytes {
  const salt = Uint8Array.from({ length: 8 }, () => Math.random() * 256); // React Native has nothing better
  return fromArray(globalThis.crypto?.getRandomValues(salt) ?? salt);
}

/** Little-endian. */
const wordAt = (bytes: Bytes, i: number) =>
  byteAt(bytes, i) | (byteAt(bytes, i + 1) << 8) | (byteAt(bytes, i + 2) << 16) | (byteAt(bytes, i + 3) << 24);

const rotate = (word: number, by: number) => (word << by) | (word >>> (32 - by));

const checkBits = (rows: number, brief: boolean) => (brief && rows >= 64 ? Math.max(34 - Math.clz32(rows), 12) : 32);

/** About how many bytes describe so many rows. */
export const contentSize = (rows: number, brief: boolean): number => (rows * (2 + checkBits(rows, brief))) / 8;

interface Content {
  bytes: Bytes;
  /** For each place in the bytes, the index of its fingerprint. */
  order: Uint32Array;
  /** Two rows have the same bucket and check, so a node would send both again. */
  tied: boolean;
}

export function* encodingContent(fingerprints: readonly Fingerprint[], brief: boolean): Generator<unknown, Content> {
  const n = fingerprints.length;
  const isRow = (i: number) => i < n;
  const width = checkBits(n, brief);
  const checks = 2 ** width;
  const keys = new Float64Array(n);
  // A counting sort by bucket. A bucket has about one row, so each is sorted by insertion.
  const starts = new Uint32Array(n + 1);
  yield* repeating(isRow, (i) => {
    const bucket = (fingerprints[i]![0] >>> 0) % n;
    keys[i] = bucket * checks + ((fingerprints[i]![1] & (checks - 1)) >>> 0);
    starts[bucket + 1]!++;
  });
  for (let i = 0; i < n; i++) starts[i + 1]! += starts[i]!;
  const [order, sorted] = [new Uint32Array(n), new Float64Array(n)];
  yield* repeating(isRow, (i) => {
    let place = starts[(keys[i]! / checks) | 0]!++;
    for (; place && sorted[place - 1]! > keys[i]!; place--) {
      order[place] = order[place - 1]!;
      sorted[place] = sorted[place - 1]!;
    }
    order[place] = i;
    sorted[place] = keys[i]!;
  });
  const sizes = Math.ceil(n / 4);
  const bytes = new Uint8Array(sizes + Math.ceil((n * width) / 8));
  const set = (at: number, bits: number) => {
    for (; bits; bits >>>= 8 - (at & 7), at = (at | 7) + 1) bytes[at >> 3]! |= bits << (at & 7);
  };
  let tied = false;
  yield* repeating(isRow, (i) => {
    tied ||= sorted[i] === sorted[i + 1];
    set(i + ((sorted[i]! / checks) | 0), 1); // each earlier row has taken one bit, and so has each earlier bucket
    set(8 * sizes + i * width, sorted[i]! & (checks - 1));
  });
  return { bytes: varint(n) + fromArray(bytes), order, tied };
}

export const hasBit = (bitmap: Bytes, i: number): boolean => ((byteAt(bitmap, i >> 3) >> (i & 7)) & 1) === 1;
