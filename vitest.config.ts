import { defineConfig } from "vitest/config";
import { LastWords } from "./packages/testing/reporter.ts";

export default defineConfig(({ mode }) => ({
  test: {
    // The tests of open bugs are expected to fail, so only `make known` runs them.
    include: [mode === "known" ? "packages/**/*.known.ts" : "{packages,examples}/**/*.test.{ts,tsx}"],
    setupFiles: ["packages/testing/setup.ts"],
    reporters: ["default", new LastWords()],
    // The files mostly wait for servers and browsers, so several run at once even on two cores.
    maxWorkers: 3,
    testTimeout: 120_000,
    hookTimeout: 240_000,
    expect: { poll: { timeout: 60_000, interval: 20 } },
  },
}));
