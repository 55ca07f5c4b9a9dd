import { createHash } from "node:crypto";
import { expect, test } from "vitest";
import { fromText } from "../src/replica/bytes.ts";
import { encodeContent, fingerprint } from "../src/sync/content.ts";

test("a replica's content has the bytes that the Go package gives", () => {
  const rows = [fingerprint("note", "\x02\x01"), fingerprint("note", "\x02\x02\xff"), fingerprint(fromText("é"), "")];
  expect(rows[0]).toEqual([0x8e0abe75, 0x218fce6b]);
  expect(Buffer.from(encodeContent(rows, false).bytes, "latin1").toString("hex")).toBe("03136bce8f212a4bf82bd4c98d8a");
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
