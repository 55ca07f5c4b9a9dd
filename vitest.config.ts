import { defineConfig } from "vitest/config";
import { LastWords } from "./packages/testing/reporter.ts";

/** By mode, what runs only when asked for. The tests of open bugs are expected to fail. */
const apart: Record<string, string> = {
  known: "packages/**/*.known.ts",
  expo: "packages/testing/expo.ts",
  measure: "lab/browser/measure.ts",
  trial: "lab/browser/{trial,features}.ts",
};

export default defineConfig(({ mode }) => ({
  test: {
    include: [apart[mode] ?? "{packages,examples}/**/*.test.{ts,tsx}"],
    setupFiles: ["packages/testing/setup.ts"],
    reporters: ["default", new LastWords()],
    // The files mostly wait for servers and browsers, so several run at once even on two cores.
    maxWorkers: 3,
    testTimeout: 120_000,
    hookTimeout: 240_000,
    expect: { poll: { timeout: 60_000, interval: 20 } },
  },
}));
