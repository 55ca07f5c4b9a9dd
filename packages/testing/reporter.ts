/** Ends a failed run with its first failure in a few plain lines, since a build's log may be cut to its last twenty. */
import { stripVTControlCharacters } from "node:util";
import type { SerializedError } from "vitest";
import type { Reporter, TestModule } from "vitest/node";
import type {} from "./clues.ts";

const MOST_LINES = 18;
const MOST_COLUMNS = 400;

interface Failure {
  readonly name: string;
  readonly error: SerializedError;
  readonly clues?: string[];
}

function failuresOf(module: TestModule): Failure[] {
  const outside = [module, ...module.children.allSuites()].flatMap((suite) => suite.errors());
  return [
    ...[...module.children.allTests("failed")].map((test) => ({
      name: `${module.relativeModuleId}: ${test.fullName}`,
      error: test.result().errors![0]!,
      clues: test.meta().clues,
    })),
    ...outside.map((error) => ({ name: module.relativeModuleId, error })),
  ];
}

function describe({ name, error, clues = [] }: Failure): string[] {
  const [first, ...more] = error.message.split("\n").filter((line) => line.trim());
  const places = error.stacks?.map(({ file, line }) => `${file.split("/").at(-1)}:${line}`) ?? [];
  const compared = ["expected", "actual"].filter((side) => String(error[side]) !== "undefined");
  return [
    name,
    `${first} (${places.slice(0, 4).join(" < ")})`,
    ...more.slice(-6),
    ...compared.map((side) => `${side}: ${error[side]}`),
    ...clues,
  ];
}

export class LastWords implements Reporter {
  onTestRunEnd(modules: readonly TestModule[], unhandled: readonly SerializedError[]): void {
    const failures = [
      ...modules.flatMap(failuresOf),
      ...unhandled.map((error) => ({ name: `unhandled, in ${error["VITEST_TEST_PATH"]}`, error })),
    ];
    if (failures.length === 0) return;
    const [name, ...rest] = describe(failures[0]!);
    for (const line of [`FAILED, 1 of ${failures.length}: ${name}`, ...rest].slice(0, MOST_LINES)) {
      console.error(stripVTControlCharacters(line).replace(/\s+/g, " ").slice(0, MOST_COLUMNS));
    }
  }
}
