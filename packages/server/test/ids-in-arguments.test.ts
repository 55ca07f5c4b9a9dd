/** A schema of arguments judges the real ids, which only the backend gets. */
import { safeMutators, withArgs } from "@levada/client";
import { expect, test } from "vitest";
import { z } from "zod";
import { startWorldWithBackend } from "./world-backend.ts";

const int4 = z
  .number()
  .int()
  .min(1)
  .max(2 ** 31 - 1);
const parts = z.array(z.object({ job_id: int4, name: z.string().min(1).default("part") }));

const mutators = safeMutators(
  {},
  {
    add: withArgs(z.object({ parts }), async (tx: any, args) => {
      for (const [i, part] of args.parts.entries()) await tx.insert("part", part, i);
    }),
  },
);

test("a temporary id that is out of a schema's range is shown and saved, and the rest is still checked", async () => {
  const ddl = `CREATE TABLE job (id serial PRIMARY KEY, title text);
    CREATE TABLE part (id serial PRIMARY KEY, job_id int NOT NULL REFERENCES job, name text NOT NULL)`;
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["job", "part"], mutators);
  const client = connect();
  await client.fetch(q.part);
  client.setOffline(true);
  const { id: job_id } = client.insert("job", { title: "boiler" });
  const good = client.mutate.add({ parts: [{ job_id, name: "valve" }, { job_id }] });
  const bad = client.mutate.add({ parts: [{ job_id, name: "" }] });
  await bad.guess;
  expect(client.watch(q.part).current.data).toMatchObject([
    { job_id, name: "valve" },
    { job_id, name: "part" },
  ]);
  expect(await client.mutate.add({ parts: [{ job_id: 2 ** 31 }] }).outcome).toMatchObject({ code: "mutator" });

  client.setOffline(false);
  expect([await good.outcome, await bad.outcome]).toMatchObject([{ status: "saved" }, { code: "mutator" }]);
  expect(await rig.saved("SELECT job_id || name FROM part ORDER BY id")).toEqual(["1valve", "1part"]);
  expect(client.keptWrites).toHaveLength(1);
});
