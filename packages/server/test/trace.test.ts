/** Following a mutator leaves the rest of its process as it was. Each case has a process of its own. */
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { expect, test } from "vitest";

const file = new URL("../dist/trace.js", import.meta.url);

/** Returns what the script notes. `mutate` runs a mutator, and notes the failures that would reject its write. */
async function notesOf(script: string, flags: string[] = []) {
  const whole = `const notes = [];
    const { Trace, nextTurn } = await import("${file}");
    const turns = async () => { for (let i = 0; i < 10; i++) await nextTurn(); };
    process.on("uncaughtException", (error) => notes.push("uncaught " + error.message));
    async function mutate(work, trace = new Trace()) {
      await trace.run(async () => (await work(), turns()));
      for (const error of trace.unhandled.values()) notes.push("rejected " + error.message);
    }
    const { promise, reject } = ((own) => ({ promise: new Promise((_, reject) => (own = reject)), reject: own }))();
    const failElsewhere = () => reject(new Error("elsewhere"));
    const failHere = () => void Promise.reject(new Error("here"));
    ${script};
    await turns();
    console.log(notes.join(", "));`;
  const { stdout } = await promisify(execFile)(process.execPath, [...flags, "--input-type=module", "-e", whole]);
  return stdout.trim();
}

test("two copies of the package hide no rejection of the app's, and pass on none of a mutator's", async () => {
  const script = `const copy = await import("${file}?copy");
    await Promise.all([mutate(failElsewhere), mutate(() => turns().then(failHere), new copy.Trace()), mutate(turns)])`;
  expect(await notesOf(script)).toBe("uncaught elsewhere, rejected here");
});

test("a mutator's rejection is not missed right after one of the app's", async () => {
  expect(await notesOf("await mutate(() => (failElsewhere(), failHere()))")).toBe("uncaught elsewhere, rejected here");
});

test("a rejection that the app listens for once is not raised again", async () => {
  const script = `process.once("unhandledRejection", () => notes.push("heard")); await mutate(failElsewhere)`;
  expect(await notesOf(script)).toBe("heard");
});

test("nor is one that Node has raised already", async () => {
  expect(await notesOf("await mutate(failElsewhere)", ["--unhandled-rejections=strict"])).toBe("uncaught elsewhere");
});

test("an interval that a mutator happens to start does not reject its write", async () => {
  const script = `await mutate(() => new Promise((resolve) => {
    const refresh = setInterval(() => (clearInterval(refresh), failHere(), resolve()));
  }))`;
  expect(await notesOf(script)).toBe("uncaught here");
});

test("nor does a connection that it happens to open", async () => {
  const script = `const net = await import("node:net");
    const server = net.createServer((socket) => socket.end("for another request"));
    await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
    await mutate(() => new Promise((resolve) => {
      net.connect(server.address().port, "127.0.0.1").once("data", failHere).on("close", resolve);
    }));
    server.close()`;
  expect(await notesOf(script)).toBe("uncaught here");
});
