import { expect, test } from "vitest";
import { fromText } from "../src/replica/bytes.ts";
import { encodeContent, fingerprint } from "../src/sync/content.ts";

test("a replica's content has the bytes that the Go package gives", () => {
  const rows = [fingerprint("note", "\x02\x01"), fingerprint("note", "\x02\x02\xff"), fingerprint(fromText("é"), "")];
  expect(rows[0]).toEqual([0x8e0abe75, 0x218fce6b]);
  expect(Buffer.from(encodeContent(rows).bytes, "latin1").toString("hex")).toBe("03136bce8f212a4bf82bd4c98d8a");
});
