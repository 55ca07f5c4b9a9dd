import { expect, test } from "vitest";
import { answerOrRefusal } from "../../client/test/world.ts";
import { startHandler } from "./handle.ts";

test("an app's own filter that has the shape of a page's end gives Postgres's answer, or is refused", async () => {
  const ddl = `CREATE TABLE host (ip inet PRIMARY KEY, rack int NOT NULL); CREATE INDEX ON host (rack);
    INSERT INTO host VALUES ('10.0.0.7', 1), ('10.0.0.10', 1)`;
  const { q, connect } = await startHandler(ddl, ["host"]);
  const tie = {
    or: [
      ["rack", "is not", 1],
      ["ip", "<=", "10.0.0.8"],
    ],
  };
  const query = q.host.orderBy("rack").where(() => ({ and: [["rack", "<=", 1], tie] }));
  const answer = await answerOrRefusal(connect(), query);
  if (answer === "refused") return;
  expect(answer, "the key was compared by its text").toEqual([{ ip: "10.0.0.7", rack: 1 }]);
});
