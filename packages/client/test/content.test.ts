import { createHash } from "node:crypto";
import { expect, test } from "vitest";
import { cell, fromText } from "../src/replica/bytes.ts";
import { atOnce } from "../src/slices.ts";
import { encodingContent, fingerprint, saltedFingerprint } from "../src/sync/content.ts";
import { SyncedRows } from "../src/sync/rows.ts";

const encodeContent = (...args: Parameters<typeof encodingContent>) => atOnce(encodingContent(...args));

test("a replica's content has the bytes that the Go package gives", () => {
  const rows = [fingerprint("note", "\x02\x01"), fingerprint("note", "\x02\x02\xff"), fingerprint(fromText("é"), "")];
  expect(rows[0]).toEqual([0x8e0abe75, 0x218fce6b]);
  expect(Buffer.from(encodeContent(rows, false).bytes, "latin1").toString("hex")).toBe("03136bce8f212a4bf82bd4c98d8a");
});

test("so has a salted one", () => {
  const salt = "\x00\x01\x02\x03\x04\x05\x06\x07";
  expect(saltedFingerprint(salt, "", "")).toEqual([0x157338f8, 0x122455be]);
  const rows = Array.from({ length: 9 }, (_, n) =>
    saltedFingerprint(salt, "notes".slice(0, n % 6), "\x02\x01\xffabcde".slice(0, n)),
  );
  expect(Buffer.from(encodeContent(rows, false).bytes + salt, "latin1").toString("hex")).toBe(
    "092d3501b9256c4cbce5e2a8c5d66addbe552412ca88ed64fdb15b7a0d457c2c8d8125707f39ac420001020304050607",
  );
});

test("each replica has a salt of its own", () => {
  const [one, other] = [0, 1].map(() => atob(new SyncedRows('{"tables":[]}', 0).content(false)));
  expect(one).toHaveLength(9);
  expect(one).not.toBe(other);
});

const layout = JSON.stringify({ tables: [{ id: 1, name: "note", key: [0], columns: [{ name: "id", type: "text" }] }] });

test("a patch may come while the keys are being made in slices", () => {
  const synced = new SyncedRows(layout, 0);
  const rows = Array.from({ length: 1000 }, (_, i) => cell(String(i)));
  for (const row of rows) synced.put(1, row);
  const sliced = synced.keying();
  expect(sliced.next().done).toBe(false);
  atOnce(synced.keying());
  expect(sliced.next().done).toBe(true);
  expect(rows.flatMap((row) => synced.latest(1, row))).toHaveLength(1000);
});

// Under one salt in 70, two of these rows have the same bucket and check, and a node would send both again.
test("a brief content tells every row apart", () => {
  const rows = Array.from({ length: 120 }, (_, i) => cell(String(i)));
  for (let tries = 0; tries < 1000; tries++) {
    const synced = new SyncedRows(layout, 0);
    for (const row of rows) synced.put(1, row);
    const salt = atob(synced.content(true)).slice(-8);
    const prints = rows.map((row) => saltedFingerprint(salt, "note", row));
    expect(new Set(prints.map(([high, low]) => `${high % 120} ${low % 4096}`)).size).toBe(120);
  }
});

test.each([
  [63, "269 bdac12b39664"],
  [64, "113 a1fca7141fcb"],
  [1025, "1925 7eee3299a7b"],
])("so has a brief content of %i rows", (n, want) => {
  const rows = Array.from({ length: n }, (_, i) => fingerprint("note", String(i)));
  const { bytes } = encodeContent(rows, true);
  expect(`${bytes.length} ${createHash("sha256").update(bytes, "latin1").digest("hex")}`.slice(0, 16)).toBe(want);
});
