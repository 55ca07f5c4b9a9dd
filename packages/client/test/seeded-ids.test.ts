import { expect, onTestFinished, test, vi } from "vitest";

test("an app that seeds Math.random alike in each run gets other temporary ids", async () => {
  onTestFinished(() => void vi.restoreAllMocks());
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  const blocks = [];
  for (const now of [1_800_000_000_000, 1_800_000_000_001]) {
    vi.spyOn(Date, "now").mockReturnValue(now);
    vi.resetModules();
    const { newBlock } = await import("../src/write/ids.ts");
    blocks.push(...Array.from({ length: 100 }, () => newBlock([])));
  }
  expect(new Set(blocks).size).toBe(200);
});
