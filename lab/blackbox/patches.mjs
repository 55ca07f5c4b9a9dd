// Patches, digests and contents, as protocol/README.md defines them.
import { inflateRawSync } from "node:zlib";

const FIRST = 1,
  RESET = 2,
  LEDGER = 4,
  CLAIMS = 8,
  BY_CONTENT = 16,
  BRIEF = 32,
  EDITS = 64;
const PART = 3,
  LAST_PART = 1,
  OF_TEXT = 2,
  ROWS = 4,
  TAKE = 5,
  REUSE = 6,
  EARLY_LEDGER = 7,
  KEEP = 1,
  SLICES = 2 ** 32 - 1;
const COMPLETE = 1,
  REFUSED = 2,
  LOADING = 4;

class Reader {
  constructor(bytes) {
    this.bytes = bytes;
    this.at = 0;
  }
  varint() {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.bytes[this.at++];
      value += (byte & 127) * scale;
      if (!(byte & 128)) return value;
    }
  }
  take(n) {
    return this.bytes.subarray(this.at, (this.at += n));
  }
  string() {
    return this.take(this.varint());
  }
  list(read) {
    return Array.from({ length: this.varint() }, read);
  }
  cells() {
    const cells = [];
    while (this.at < this.bytes.length) {
      const n = this.varint();
      cells.push(n ? this.take(n - 1) : null);
    }
    return cells;
  }
}
const varint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...varint(Math.floor(n / 128))]);
const string = (bytes) => [...varint(bytes.length), ...bytes];
const integer = (cell) => cell?.reduce((sum, byte) => sum * 256 + byte, 0); // none here is negative
const intCell = (n) => {
  const bytes = [];
  do bytes.unshift(n % 256);
  while ((n = Math.floor(n / 256)) > 0);
  if (bytes[0] > 127) bytes.unshift(0);
  return [bytes.length + 1, ...bytes];
};
const keyOf = (table, cells) => `${table}:${cells.map((cell) => cell.toString("hex"))}`;

function inflate(frame) {
  if (frame[0] !== 2) return frame;
  const header = new Reader(frame.subarray(1));
  header.varint();
  return inflateRawSync(frame.subarray(1 + header.at));
}

function decode(frame) {
  const r = new Reader((frame = inflate(frame)));
  const flags = r.take(2)[1];
  const patch = {
    flags,
    from: r.varint(),
    step: r.varint(),
    version: r.varint(),
    digestAt: r.at,
    digest: r.take(4).readUInt32LE(),
  };
  patch.queries = r.list(() => {
    const id = r.varint(),
      state = r.take(1)[0];
    return state === REFUSED ? { id, state, code: String(r.string()), message: String(r.string()) } : { id, state };
  });
  patch.head = frame.subarray(0, r.at);
  if (flags & LEDGER) patch.ledger = { last: r.varint(), entries: r.list(() => [r.varint(), r.string(), r.string()]) };
  if (flags & BY_CONTENT) patch.kept = r.string();
  const item = () => ({ table: r.varint(), bytes: r.string() });
  return { ...patch, deletes: r.list(item), puts: r.list(item), edits: flags & EDITS ? r.list(item) : [] };
}

const itemBytes = ({ table, bytes }) => Buffer.concat([Buffer.from([...varint(table), ...varint(bytes.length)]), bytes]);
const isSet = (bitmap, place) => (bitmap[place >> 3] >> (place & 7)) & 1;

function joinSlices(items) {
  const slices = items.filter(({ table }) => table === SLICES).map(({ bytes }) => bytes),
    rows = items.filter(({ table }) => table !== SLICES),
    r = new Reader(Buffer.concat(slices.sort(Buffer.compare).map((slice) => slice.subarray(20))));
  while (r.at < r.bytes.length) rows.push({ table: r.varint(), bytes: r.string() });
  return rows;
}

/** Reads one socket's frames. Long ones come in parts, and the rows of a large patch come ahead of it. */
class Frames {
  parts = [];
  waiting = [];
  taken = new Set();
  /** The bundles that the hello has described, by their places. One that has joined the list is emptied. */
  described = [];
  /** The bundles as they were before each patch. A socket can end before its client has read a patch that the tap has. */
  former = [];

  /** The bundles of the rows that no patch has taken, which the next hello describes. */
  bundles() {
    const bundles = [[]];
    for (const row of [...this.described.flat(), ...this.waiting.filter((_, place) => !this.taken.has(place))]) {
      const bytes = itemBytes(row);
      bundles.at(-1).push(row);
      if (itemHash({ table: 0, bytes }) % 512 < Math.max(bytes.length, 32)) bundles.push([]);
    }
    return bundles;
  }

  /** Finds the bundles that the socket's hello describes among those of earlier sockets. */
  hello(text, earlier) {
    const content = Buffer.from(JSON.parse(text).ahead ?? "", "base64");
    if (!content.length) return;
    const r = new Reader(content),
      n = r.varint(),
      buckets = r.take(Math.ceil(n / 4)),
      known = new Map();
    for (const rows of earlier.flatMap((frames) => [...frames.former, ...frames.bundles()])) {
      const [check, spread] = halfSipHash(content.subarray(-8), Buffer.concat([Buffer.of(0), ...rows.map(itemBytes)]));
      known.set(`${spread % n} ${check}`, rows);
    }
    for (let bit = 0; this.described.length < n; bit++)
      if (isSet(buckets, bit))
        this.described.push([...(known.get(`${bit - this.described.length} ${r.take(4).readUInt32LE()}`) ?? [])]);
  }

  /** Gives the message, the decoded patch or the rows that are whole with this frame, if any are. */
  add(data, binary) {
    const frame = Buffer.from(data);
    if (!binary) return { message: String(frame) };
    if (frame[0] === PART) {
      this.parts.push(frame.subarray(2));
      return frame[1] & LAST_PART ? this.add(Buffer.concat(this.parts.splice(0)), !(frame[1] & OF_TEXT)) : {};
    }
    const r = new Reader(inflate(frame)),
      [kind] = r.take(2);
    if (kind === EARLY_LEDGER) return {};
    if (kind === REUSE) {
      for (const [place, rows] of this.described.entries())
        if (isSet(r.bytes.subarray(1), place)) this.waiting.push(...rows.splice(0));
      return {};
    }
    this.compressed ||= frame[0] === 2;
    if (kind === TAKE) return ((this.take = r.bytes), {});
    if (kind === ROWS) {
      const rows = [];
      for (r.varint(); r.at < r.bytes.length; this.waiting.push(rows.at(-1)))
        rows.push({ table: r.varint(), bytes: r.string() });
      return { rows };
    }
    const { take = Buffer.of(TAKE, 0), compressed } = this,
      patch = decode(r.bytes),
      places = take.subarray(2);
    const puts = patch.puts.concat(joinSlices(this.waiting.filter((_, place) => isSet(places, place))));
    if (this.waiting.length || this.described.length) this.former = this.former.concat(this.bundles());
    this.waiting.forEach((_, place) => isSet(places, place) && this.taken.add(place));
    if (!(take[1] & KEEP)) [this.waiting, this.described, this.taken] = [[], [], new Set()];
    [this.take, this.compressed] = [undefined, false];
    return { patch: { ...patch, puts, compressed } };
  }

  /** Gives the puts and edits that have come with this frame. */
  rowsIn(data, binary) {
    const { patch, rows = [] } = this.add(data, binary);
    return patch ? [...patch.puts, ...patch.edits] : rows;
  }
}

/** Gives the put that an edit stands for, or nothing if `held` has no bytes for its key. */
function expand({ table, bytes }, held) {
  const steps = new Reader(bytes),
    old = new Reader(held(keyOf(table, new Reader(steps.string()).cells()))),
    parts = [];
  if (!old.bytes) return undefined;
  while (steps.at < bytes.length) {
    parts.push(old.take(steps.varint()));
    old.take(steps.varint());
    parts.push(steps.string());
  }
  return { table, bytes: Buffer.concat([...parts, old.bytes.subarray(old.at)]) };
}

function encode({ head, digestAt, ledger, kept, deletes, puts }, digest) {
  const list = (items, write) => [...varint(items.length), ...items.flatMap(write)];
  const item = ({ table, bytes }) => [...varint(table), ...string(bytes)];
  const entry = ([id, code, message]) => [...varint(id), ...string(code), ...string(message)];
  const frame = Uint8Array.from([
    ...head,
    ...(ledger ? [...varint(ledger.last), ...list(ledger.entries, entry)] : []),
    ...(kept ? string(kept) : []),
    ...list(deletes, item),
    ...list(puts, item),
  ]);
  frame[1] &= ~EDITS; // they are among the puts by now
  new DataView(frame.buffer).setUint32(digestAt, digest, true);
  return frame.buffer;
}

function mix(h) {
  h = Math.imul(h ^ (h >>> 16), 0x85ebca6b);
  h = Math.imul(h ^ (h >>> 13), 0xc2b2ae35);
  return (h ^ (h >>> 16)) >>> 0;
}
const CRC = Int32Array.from({ length: 256 }, (_, c) => {
  for (let i = 0; i < 8; i++) c = c & 1 ? (c >>> 1) ^ 0x82f63b78 : c >>> 1;
  return c;
});
function itemHash({ table, bytes }) {
  let c = -1;
  for (let i = 0; i < bytes.length; i++) c = CRC[(c ^ bytes[i]) & 255] ^ (c >>> 8);
  return mix((~c + Math.imul(table, 0x9e3779b1)) | 0);
}

/** Returns the two words of HalfSipHash-2-4. */
function halfSipHash(key, bytes) {
  const k0 = key.readUInt32LE(0),
    k1 = key.readUInt32LE(4),
    v = Uint32Array.of(k0, k1 ^ 0xee, k0 ^ 0x6c796765, k1 ^ 0x74656462);
  const turn = (i, by) => (v[i] = (v[i] << by) | (v[i] >>> (32 - by)));
  const stir = (i, j, by) => {
    v[i] += v[j];
    turn(j, by);
    v[j] ^= v[i];
  };
  const rounds = (n) => {
    while (n--) {
      stir(0, 1, 5);
      turn(0, 16);
      stir(2, 3, 8);
      stir(0, 3, 7);
      stir(2, 1, 13);
      turn(2, 16);
    }
    return (v[1] ^ v[3]) >>> 0;
  };
  const padded = Buffer.concat([bytes, Buffer.alloc(3 - (bytes.length % 4)), Buffer.of(bytes.length)]);
  for (let at = 0; at < padded.length; at += 4) {
    const word = padded.readUInt32LE(at);
    v[3] ^= word;
    rounds(2);
    v[0] ^= word;
  }
  v[2] ^= 0xee;
  const first = rounds(4);
  v[1] ^= 0xdd;
  return [first, rounds(4)];
}

const saltIn = (message) => {
  const { content } = JSON.parse(message);
  return content && Buffer.from(content, "base64").subarray(-8);
};

/** The rows in the order of their places, as "Resuming" defines them. A brief content orders by only the bits that it has. */
function byPlace(rows, brief, salt) {
  const range = 2 ** (brief && rows.length >= 64 ? Math.max(rows.length.toString(2).length + 2, 12) : 32);
  for (const row of rows) {
    if (!row.salt?.equals(salt))
      [row.check, row.spread] = halfSipHash(salt, Buffer.concat([Buffer.from(`${row.name}\0`), row.bytes]));
    row.salt = salt;
  }
  return rows.sort(
    (a, b) => (a.spread % rows.length) - (b.spread % rows.length) || (a.check % range) - (b.check % range),
  );
}

export {
  FIRST,
  RESET,
  CLAIMS,
  BY_CONTENT,
  BRIEF,
  COMPLETE,
  LOADING,
  Frames,
  Reader,
  integer,
  intCell,
  keyOf,
  decode,
  expand,
  encode,
  itemHash,
  saltIn,
  byPlace,
};
