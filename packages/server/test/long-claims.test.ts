/** A mutator is told who its user is, exactly. The ids are 64-bit numbers, as a Go or Python service would sign them. */
import { createHmac } from "node:crypto";
import { afterAll, beforeAll, expect, test } from "vitest";
import { secret } from "../../client/test/rig.ts";
import { q } from "../../client/test/tracker.ts";
import { startBackend } from "./real-backend.ts";

const [owner, stranger] = [1234567890123456768n, 1234567890123456789n];

let backend: Awaited<ReturnType<typeof startBackend>>;
beforeAll(async () => {
  backend = await startBackend(`INSERT INTO comment VALUES (1, 1, ${owner}, 'mine')`, {
    // The check is that of docs/orms.md.
    async edit(tx, body: string) {
      const comment = await tx.read(q.comment.where("id", "=", 1n).one());
      if (comment?.author_id !== BigInt(tx.claims.sub)) throw new Error("That is not your comment");
      await tx.update("comment", { id: 1n, body });
    },
    post: (tx) => tx.insert("comment", { id: 2n, issue_id: 1n, author_id: BigInt(tx.claims.sub), body: "" }),
  });
});
afterAll(() => backend.stop());

function connect(sub: bigint) {
  const part = (json: string) => Buffer.from(json).toString("base64url");
  const signed = `${part('{"alg":"HS256"}')}.${part(`{"sub":${sub},"exp":${Math.ceil(Date.now() / 1000) + 3600}}`)}`;
  return backend.connect(String(sub), `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`);
}

test("the control: a write rule tells the two users apart", async () => {
  expect(await connect(owner).update("comment", { id: 1n, body: "a" }).outcome).toEqual({ status: "saved" });
  expect(await connect(stranger).update("comment", { id: 1n, body: "b" }).outcome).toMatchObject({ code: "forbidden" });
});

test("so does a mutator", async () => {
  expect(await connect(owner).mutate.edit!("c").outcome).toEqual({ status: "saved" });
  expect(await connect(stranger).mutate.edit!("d").outcome).toMatchObject({ status: "rejected" });
});

test("a mutator saves a row under its own user", async () => {
  await connect(stranger).mutate.post!({}).outcome;
  expect(await backend.rig.saved("SELECT author_id::text FROM comment WHERE id = 2")).toEqual([String(stranger)]);
});
