import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, queries } from "../src/index.ts";
import { startRig, tokenFor } from "./rig.ts";

const columns = { id: { kind: "int", name: "int4" }, body: { kind: "text", name: "text" } } as const;
const schema = { note: { key: ["id"], columns } } as const;

test("a row that is saved or copied keeps the columns that are newer than the app's schema", async () => {
  const rig = await startRig({
    sql: `CREATE TABLE note (id int PRIMARY KEY, body text, nothing jsonb, price jsonb, spaced json, list int[], day date);
      INSERT INTO note VALUES (1, 'old', 'null', '19.90', '{"a":  1.0}', '[0:1]={1,2}', '2027-01-01');`,
    more: ["note"],
  });
  onTestFinished(() => rig.stop());
  const added = "SELECT (nothing, price, spaced, list, day)::text FROM note";
  const [before] = await rig.sql(added);
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema });
  const [row] = await client.fetch(queries(schema).note);
  const writes = [client.update("note", { ...row!, body: "new" }), client.insert("note", { ...row!, id: 2 })];
  for (const write of writes) expect(await write.outcome).toMatchObject({ status: "saved" });
  await client.close();
  expect(await rig.saved(added)).toEqual([before, before]);
});
