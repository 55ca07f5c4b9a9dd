import { runInNewContext } from "node:vm";
import { expect, test } from "vitest";
import { cell, item, varint } from "../src/replica/bytes.ts";
import { appValue, sortable } from "../src/replica/decode.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { parseLiteral } from "../src/replica/literal.ts";
import { Replica } from "../src/replica/replica.ts";
import { SyncedRows } from "../src/sync/rows.ts";
import { decodePatch } from "../src/sync/patch.ts";
import { claimsOf } from "../src/sync/token.ts";
import { average } from "../src/view/aggregate.ts";
import { like } from "../src/view/like.ts";
import { seeded } from "./engine.ts";
import { schema } from "./tracker.ts";

test("a damaged patch fails to decode or fails its digest, and never hangs", () => {
  const layout = guessLayout(schema);
  const puts = item(1, cell("\x01") + cell("Ada")) + item(1, cell("\x02") + cell("Grace"));
  const whole = new Replica(layout);
  whole.apply({ deletes: "", puts });
  const digest = String.fromCharCode(...new Uint8Array(Int32Array.of(whole.digest).buffer));
  const frame = `\x01\x07\0\0${varint(2 ** 40)}${digest}\x01\x05\x01\x09\x01\x08\x01a\x01b\0\x02${puts}`;
  expect(decodePatch(frame)).toMatchObject({ version: 2 ** 40, digest: whole.digest, puts, ledger: { last: 9 } });
  const draw = seeded(1);
  let accepted = 0;
  for (let i = 0; i < 20_000; i++) {
    const at = draw(frame.length);
    const noise = String.fromCharCode(...Array.from({ length: draw(4) }, () => [255, draw(256)][draw(2)]!));
    let rows: string;
    try {
      const patch = decodePatch(frame.slice(0, at) + noise + frame.slice(at + draw(4)));
      const synced = new SyncedRows(layout, 0);
      synced.apply(patch, 1, patch.digest);
      rows = synced.snapshot().puts;
    } catch {
      continue;
    }
    accepted++;
    expect(rows).toBe(puts);
  }
  expect(accepted).toBeGreaterThan(0);
});

test("integers of every width survive", () => {
  const int8 = { kind: "int", name: "int8" } as const;
  for (let bits = 0n; bits < 63n; bits++) {
    for (const n of [-1n, 0n, 1n].flatMap((near) => [(1n << bits) + near, near - (1n << bits)])) {
      expect(appValue(int8, parseLiteral(int8, String(n)))).toBe(n);
    }
  }
});

test("a real reads with the digits that Postgres prints", () => {
  const real = { kind: "float", name: "float4" } as const;
  for (const n of [0.1, -2.675, 16777216, 1e-45, 3.4028235e38, 0, Infinity, NaN]) {
    expect(appValue(real, parseLiteral(real, String(n)))).toBe(n);
  }
});

test.each([
  ["ascii", "ÉİΟΔΟΣ i"],
  ["simple", "éiοδοσ i"],
  ["full", "éi\u0307οδος i"],
] as const)("citext is compared as a database with the %s mapping lowercases it", (fold, lowered) => {
  const citext = { kind: "text", name: "citext", fold } as const;
  expect(sortable(citext, parseLiteral(citext, "ÉİΟΔΟΣ I")!)).toBe(parseLiteral(citext, lowered));
});

test("a claim that a double cannot hold keeps its digits", () => {
  const payload = Buffer.from('{"sub":9007199254740993,"note":"12345678901234567890 \\" ü","ok":true,"exp":1e3}');
  expect(claimsOf(`x.${payload.toString("base64url")}.y`)).toEqual({
    sub: "9007199254740993",
    note: '12345678901234567890 " ü',
    ok: true,
    exp: 1000,
  });
});

test("a pattern with many wildcards does not backtrack", () => {
  expect(like(`${"%a".repeat(100)}%b`)("a".repeat(100_000))).toBe(false);
});

// Any user who may write a number can write this one, and other users' devices then compare it. A pattern that starts again
// at each zero takes 8 billion steps for it. The test has thirty of each, which then take twelve minutes, and otherwise a second.
test("a number with a long run of zeros does not backtrack", () => {
  const numeric = { kind: "numeric", name: "numeric" } as const;
  const long = `1${"0".repeat(131_070)}1`;
  const interruptibly = (work: () => void) => runInNewContext("work()", { work }, { timeout: 100_000 });
  interruptibly(() => {
    for (let i = 0; i < 30; i++) {
      expect(sortable(numeric, long)! > sortable(numeric, "2")!).toBe(true);
      expect(average(numeric, long, 1) === long).toBe(true);
    }
  });
}, 120_000);
