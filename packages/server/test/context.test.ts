/** Following a mutator leaves the rest of its process as it was. Each case has a process of its own. */
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { expect, test } from "vitest";

const dist = new URL("../dist", import.meta.url);

/** Returns what the script notes. `mutate` runs a mutator, and notes the failures that would reject its write. */
async function notesOf(script: string, flags: string[] = []) {
  const whole = `const notes = [];
    const { within, nextTask } = await import("${dist}/context.js");
    const turns = async () => { for (let i = 0; i < 10; i++) await nextTask(); };
    process.on("uncaughtException", (error) => notes.push("uncaught " + error.message));
    const run = { unhandled: (error) => notes.push("rejected " + error.message), handled() {} };
    const mutate = (work, inside = within) => inside(run, {}, async () => (await work(), turns()));
    const { promise, reject } = ((own) => ({ promise: new Promise((_, reject) => (own = reject)), reject: own }))();
    const failElsewhere = (await import("node:async_hooks")).AsyncResource.bind(() => reject(new Error("elsewhere")));
    const failHere = () => void Promise.reject(new Error("here"));
    ${script};
    await turns();
    console.log(notes.sort().join(", "));`;
  const { stdout } = await promisify(execFile)(process.execPath, [...flags, "--input-type=module", "-e", whole]);
  return stdout.trim();
}

test("two copies of the package hide no rejection of the app's, and pass on none of a mutator's", async () => {
  const script = `const copy = await import("${dist}/context.js?copy");
    await Promise.all([mutate(failElsewhere), mutate(() => turns().then(failHere), copy.within), mutate(turns)])`;
  expect(await notesOf(script)).toBe("rejected here, uncaught elsewhere");
});

test("a mutator's rejection is not missed right after one of the app's", async () => {
  expect(await notesOf("await mutate(() => (failElsewhere(), failHere()))")).toBe("rejected here, uncaught elsewhere");
});

test("a rejection that the app listens for once is not raised again", async () => {
  const script = `process.once("unhandledRejection", () => notes.push("heard")); await mutate(failElsewhere)`;
  expect(await notesOf(script)).toBe("heard");
});

test("nor is one that Node has raised already", async () => {
  expect(await notesOf("await mutate(failElsewhere)", ["--unhandled-rejections=strict"])).toBe("uncaught elsewhere");
});

test("nor one that Node has been told to ignore", async () => {
  expect(await notesOf("await mutate(failElsewhere)", ["--unhandled-rejections=none"])).toBe("");
});

test("a rejection of the app's after all mutators have ended is raised as ever", async () => {
  expect(await notesOf("await mutate(() => {}); failElsewhere()")).toBe("uncaught elsewhere");
});
