// Compares what Postgres has with what the devices made, were told and show.
import { writeFileSync } from "node:fs";
import { isDeepStrictEqual } from "node:util";
import type { Look, Made, Told } from "./app.ts";
import { sql } from "./postgres.ts";
import { dir } from "./processes.ts";

export const problems: string[] = [];

export function wantSame(what: string, got: unknown, wanted: unknown): void {
  if (isDeepStrictEqual(got, wanted)) return;
  const file = `${dir}/problem${problems.length}.json`;
  writeFileSync(file, JSON.stringify({ got, wanted }, null, 1));
  problems.push(`${what}: see ${file}`);
}

const truths = (user: number): Record<string, string> => ({
  issues: `select id, owner, tag, title, big, price, meta, get_byte(blob, 0) || ',' || get_byte(blob, 1) as blob, labels,
      array(select json_build_object('id', id::text, 'issue_id', issue_id, 'owner', owner, 'tag', tag)
        from comment where issue_id = issue.id order by comment.id) as comments
    from issue where owner = ${user} and (big, price::text, blob) = (9007199254740993, '19.90', '\\x00ff')
      and (meta, labels) = ('{"a": [1, null, "é"]}', '{x,"y,z"}')
    order by id`,
  counter: `select * from counter where id = ${user}`,
  words: "select * from word order by text, id limit 40",
  notes: `select * from note where owner = ${user} order by id`,
});

/** Each write must have been held with its contents, and its retry then applied once and to the right row, unless it was doomed. */
export async function checkRetried(writes: Made[], held: string[]): Promise<void> {
  const tagsIn = (text: string) => writes.filter(({ tag }) => text.includes(`"${tag}"`));
  wantSame("the held writes are not the queued ones", held.flatMap(tagsIn), writes);
  const rowsOf = (tag: string) => sql<{ target: number }>("select target from applied where tag = $1", tag);
  for (const { tag, doomed, parent = tag } of writes)
    wantSame(`the retry of ${tag} was not applied once`, await rowsOf(tag), doomed ? [] : [(await rowsOf(parent))[0]]);
}

export async function checkViews(device: string, user: number, { views }: Look): Promise<void> {
  for (const [name, rows] of Object.entries(views)) {
    wantSame(`${device} does not have Postgres's ${name}`, rows, await sql(truths(user)[name]!));
  }
}

/** Each write must have been applied once, in its order and to the right row; or rejected, if it was doomed. */
export async function checkWrites(writes: Made[], told: Told[]): Promise<void> {
  const applied = await sql<{ place: number; tag: string; target: number }>("table applied");
  const applicationsOf = (tag: string) => applied.filter((row) => row.tag === tag);
  const failures = told.flatMap((t) => t.failedWrites);
  const lastPlaces = new Map<string, number>();

  function judge({ tag, queued, doomed, parent, file }: Made): string | undefined {
    const found = applicationsOf(tag);
    const failure = failures.find((text) => text.includes(`"${tag}"`));
    if (!queued) return "was not stored on its device";
    if (found.length !== (doomed ? 0 : 1)) return `was applied ${found.length} times; its failure: ${failure}`;
    if (doomed) return failure?.includes('"rejected"') ? undefined : "was not reported as rejected";
    if (failure) return `was reported as failed: ${failure}`;
    if (file && !told.some(({ uploads }) => uploads?.includes(file))) return "was saved without its file";
    const { place, target } = found[0]!;
    const run = tag.replace(/\.\d+$/, "");
    if (parent && target !== applicationsOf(parent)[0]?.target) return "went to another row";
    if (place < (lastPlaces.get(run) ?? 0)) return "is out of order";
    lastPlaces.set(run, place);
  }
  for (const write of writes) {
    const fault = judge(write);
    if (fault) problems.push(`the write ${write.tag} ${fault}`);
  }

  const count = (test: (write: Made) => unknown) => writes.filter(test).length;
  wantSame(
    "Postgres has another number of writes",
    applied.length,
    count((write) => !write.doomed),
  );
  const [counted] = await sql("select sum(n)::int as n from counter");
  wantSame(
    "the counters are not the number of mutators",
    counted?.n,
    count((write) => write.mutator),
  );
  problems.push(...told.flatMap((t) => t.wrong));
}
