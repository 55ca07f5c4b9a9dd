/**
 * Describes a replica's rows in 34 bits each, or if brief in about 14, for a node that cannot trust the replica's version.
 * The node answers with a bitmap of the rows to keep. protocol/README.md specifies the bytes, under "Resuming".
 */
import { fromArray, mix, varint, type Bytes } from "../replica/bytes.ts";

/** The high and the low half, unsigned. */
export type Fingerprint = readonly [number, number];

/** 64-bit FNV-1a of the table's name in UTF-8, a zero byte and the row, with its halves then mixed into each other. */
export function fingerprint(table: Bytes, row: Bytes): Fingerprint {
  let high = 0xcbf29ce4;
  let low = 0x84222325;
  for (const bytes of [table, "\0", row]) {
    for (let i = 0; i < bytes.length; i++) {
      // The prime is 2^40 + 0x1b3. The product with the low half has at most 41 bits, so it is exact.
      low = (low ^ bytes.charCodeAt(i)) >>> 0;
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
  const rounds = (n: number) => {
    while (n--) {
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
    return (b ^ d) >>> 0;
  };
  const bytes = `${table}\0${row}`;
  for (let i = 0; i <= bytes.length; i += 4) {
    const word = wordAt(bytes, i) | (i + 4 > bytes.length ? bytes.length << 24 : 0);
    d ^= word;
    rounds(2);
    a ^= word;
  }
  c ^= 0xee;
  const low = rounds(4);
  b ^= 0xdd;
  return [rounds(4), low];
}

export function newSalt(): Bytes {
  const salt = Uint8Array.from({ length: 8 }, () => Math.random() * 256); // React Native has nothing better
  return fromArray(globalThis.crypto?.getRandomValues(salt) ?? salt);
}

/** Little-endian. A byte past the end is NaN, which counts as 0. */
const wordAt = (bytes: Bytes, i: number) =>
  bytes.charCodeAt(i) |
  (bytes.charCodeAt(i + 1) << 8) |
  (bytes.charCodeAt(i + 2) << 16) |
  (bytes.charCodeAt(i + 3) << 24);

const rotate = (word: number, by: number) => (word << by) | (word >>> (32 - by));

const checkBits = (rows: number, brief: boolean) => (brief && rows >= 64 ? Math.max(34 - Math.clz32(rows), 12) : 32);

/** About how many bytes describe so many rows. */
export const contentSize = (rows: number, brief: boolean): number => (rows * (2 + checkBits(rows, brief))) / 8;

interface Content {
  bytes: Bytes;
  /** For each place in the bytes, the index of its fingerprint. */
  order: number[];
  /** Two rows have the same bucket and check, so a node would send both again. */
  tied: boolean;
}

export function encodeContent(fingerprints: readonly Fingerprint[], brief: boolean): Content {
  const n = fingerprints.length;
  const width = checkBits(n, brief);
  const bucket = (i: number) => fingerprints[i]![0] % n;
  const check = (i: number) => fingerprints[i]![1] % 2 ** width;
  const compare = (a: number, b: number) => bucket(a) - bucket(b) || check(a) - check(b);
  const order = Array.from(fingerprints.keys()).sort(compare);
  const tied = order.some((i, place) => place && !compare(i, order[place - 1]!));
  const sizes = Math.ceil(n / 4);
  const bytes = new Uint8Array(sizes + Math.ceil((n * width) / 8));
  const set = (bit: number) => (bytes[bit >> 3]! |= 1 << (bit & 7));
  order.forEach((i, place) => {
    set(place + bucket(i)); // each earlier row has taken one bit, and so has each earlier bucket
    for (let bit = 0, low = check(i); bit < width; bit++) if ((low >>> bit) & 1) set(8 * sizes + place * width + bit);
  });
  return { bytes: varint(n) + fromArray(bytes), order, tied };
}

export const hasBit = (bitmap: Bytes, i: number): boolean => ((bitmap.charCodeAt(i >> 3) >> (i & 7)) & 1) === 1;
