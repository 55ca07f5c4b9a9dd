/** A claim that a double cannot hold is still a number to a query: on the node, on the client and in `tx.read`. */
import { createHmac } from "node:crypto";
import { expect, test } from "vitest";
import { secret } from "../../client/test/rig.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const [long, fine] = ["1234567890123456789", "123456789.123456789123"];
const sql = `
  CREATE TABLE doc (id int PRIMARY KEY, meta jsonb, name text, names text[], big int8, exact numeric);
  INSERT INTO doc VALUES
    (1, '{"org": ${long}, "orgs": [${long}]}', '${long}', '{${long}}', ${long}, ${fine}),
    (2, '{"org": "${long}", "orgs": ["${long}"]}', '', '{}', ${long} - 1, ${Number(fine)}),
    (3, '{"org": 1234567890123456788}', '', '{}', 0, 0);`;

test("long numbers in claims are compared as the numbers that they are", async () => {
  const { connect } = await startWorldWithBackend(sql, ["doc"], {
    read: async (tx, ast) => (await tx.read({ ast })).map((row: any) => row.id),
    org: (tx) => tx.claims.org,
  });
  const part = (json: string) => Buffer.from(json).toString("base64url");
  const claims = `{"sub":${long},"exp":4000000000,"org":${long},"orgs":[${long}],"fine":${fine},"whole":${long}.0,"fake":{"$number":"${long}"}}`;
  const signed = `${part('{"alg":"HS256"}')}.${part(claims)}`;
  const options = { user: long, token: `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}` };
  const client = connect(options);
  await client.watch({ ast: { from: "doc" } }).subscribe(() => {}); // so that a wrong row would be there to show
  await client.fetch({ ast: { from: "doc" } });

  for (const [subject, how, auth, ids] of [
    [["meta", "org"], "=", "org", [1]],
    [["meta", "org"], "<", "org", [3]],
    [["meta", "org"], "in", "orgs", [1]],
    [["meta", "orgs"], "contains", "orgs", [1]],
    [["meta", "org"], "=", "fake", []],
    ["name", "=", "org", []],
    ["names", "contains", "orgs", []],
    ["big", "=", "org", [1]],
    ["big", "=", "sub", [1]],
    ["big", "=", "whole", [1]],
    ["id", "!=", "whole", [1, 2, 3]],
    ["exact", "=", "fine", [1]],
    ["id", "!=", "sub", [1, 2, 3]],
  ] as const) {
    const ast = { from: "doc", where: [subject, how, { auth }] };
    const shown = (await client.fetch({ ast })).map((row: any) => row.id);
    const { value } = await client.mutate.read(ast).outcome;
    expect.soft({ shown, value }, JSON.stringify(ast.where)).toEqual({ shown: ids, value: ids });
  }
  const write = client.mutate.org();
  expect([await write.guess, (await write.outcome).value]).toEqual([long, long]);
});
