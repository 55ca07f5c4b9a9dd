/** Computed columns, from the builder to a real node. The corpus and the random cases check what they mean. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, expectTypeOf, onTestFinished, test, vi } from "vitest";
import { count, sum } from "../src/aggregates.ts";
import { coalesce, day, divide, jsonNumber, jsonText, month, plus, times } from "../src/expressions.ts";
import { claim, col, defineQueries, defineSchema, queries, type Answer, type Params } from "../src/index.ts";
import { toWire } from "../src/query/names.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

const schema = defineSchema({
  sale: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int4" },
      quantity: { kind: "int", name: "int4", nullable: true },
      price: { kind: "numeric", name: "numeric" },
      soldAt: { kind: "timestamp", name: "timestamptz", sqlName: "sold_at" },
      extra: { kind: "json", name: "jsonb", nullable: true },
    },
  },
});
const amount = times(col("quantity"), col("price"));
const declared = defineQueries(schema, (q) => ({
  revenue: sum(q.sale.compute("amount", amount).compute("month", month(col("soldAt"), claim("zone"))), "amount", {
    by: ["month"],
  }),
  daily: (p: Params<{ zone: string }>) => count(q.sale.compute("day", day(col("soldAt"), p.zone)), { by: ["day"] }),
  onDay: (p: Params<{ zone: string; day: string }>) =>
    q.sale.compute("day", day(col("soldAt"), p.zone)).where("day", "=", p.day),
  ranked: q.sale
    .compute("rank", jsonNumber(col("extra"), "rank"))
    .orderBy("rank", "desc")
    .limit(2),
}));
const { sale } = queries(schema);

test("an expression is part of a query's text, under Postgres's names, and its zone may be a param", () => {
  const { text, params } = toWire(schema, declared.daily({ zone: "Asia/Tokyo" }).ast);
  expect(JSON.parse(text).computed).toEqual({
    day: { expr: ["day", ["col", "sold_at"]], zone: { param: expect.anything() } },
  });
  expect(params).toContain("Asia/Tokyo");
});

test("each answer has its type", () => {
  expectTypeOf<Answer<typeof declared.revenue>>().toEqualTypeOf<
    readonly { readonly month: string | null; readonly sum: string | null }[]
  >();
  expectTypeOf<Answer<typeof declared.ranked>[number]["rank"]>().toEqualTypeOf<string | null | undefined>();
  const filled = sale.compute("n", coalesce(col("quantity"), 0));
  expectTypeOf<Answer<typeof filled>[number]["n"]>().toEqualTypeOf<number | undefined>();
});

test("neither a user's JSON nor a param can be part of an expression", () => {
  for (const given of JSON.parse('[["col", "price"], {"expr": ["col", "price"]}, {"auth": "sub"}]')) {
    expect(() => plus(col("price"), given)).toThrow(TypeError);
    expect(() => sale.compute("x", given as never)).toThrow(TypeError);
    expect(() => jsonText(col("extra"), given)).toThrow(TypeError);
  }
  const by = (p: any) => sale.compute("x", divide(col("price"), p.n as number));
  expect(() => defineQueries(schema, () => ({ by })).by({ n: 2 })).toThrow(/no null, param or claim/);
});

/** The second sale is in February in Tokyo, and in January in London. */
async function startShop(queries?: object) {
  const world = await startWorld(
    `CREATE TABLE sale (id int PRIMARY KEY, quantity int, price numeric NOT NULL DEFAULT pg_backend_pid() * 0 + 7,
      sold_at timestamptz NOT NULL, extra jsonb);
    INSERT INTO sale VALUES (1, 3, 0.10, '2026-01-15 12:00Z', '{"rank": 9}'), (2, 2, 5, '2026-01-31 15:00Z', '{"rank": 10}'),
      (3, NULL, 1, '2026-02-10 12:00Z', '{"rank": 1e1}'), (4, 1, 1, '2026-02-11 12:00Z', '{"rank": 2}')`,
    ["sale"],
    { queries },
  );
  function connect(options: object = {}) {
    const client = world.connect({ schema, token: tokenFor(1, { zone: "Asia/Tokyo" }), ...options });
    /** Returns what tells the query's status and answer. */
    function watch(query: unknown, spell = (row: any) => row.id ?? Object.values(row).join("=")) {
      const live = client.watch(query);
      const shown = () => `${live.current.status} ${live.current.data.map(spell).join()}`;
      const history = [shown()];
      live.subscribe(() => history.push(shown()));
      return Object.assign(shown, { history });
    }
    return { client, watch };
  }
  return { rig: world.rig, connect };
}

test("declared screens follow pending writes at once, unless only Postgres knows a column", async () => {
  const { rig, connect } = await startShop(declared);
  const { client, watch } = connect();
  const [revenue, ranked] = [watch(declared.revenue), watch(declared.ranked)];
  await expect.poll(revenue).toBe("complete 2026-01-01=0.3,2026-02-01=11");
  await expect.poll(ranked).toBe("complete 2,3");
  const writes = [
    client.insert("sale", { id: 5, quantity: 2, price: "0.05", soldAt: "2026-02-28T15:00:00Z", extra: { rank: 11 } }),
    client.update("sale", { id: 2, quantity: 4 }),
  ];
  const expected = ["complete 2026-01-01=0.3,2026-02-01=21,2026-03-01=0.1", "complete 5,2"];
  expect([revenue(), ranked()]).toEqual(expected);
  for (const { outcome } of writes) expect(await outcome).toMatchObject({ status: "saved" });
  expect([revenue(), ranked()]).toEqual(expected);

  const { outcome } = client.insert("sale", { id: 6, quantity: 1, soldAt: "2026-01-01T00:00:00Z", extra: { rank: 0 } });
  expect(revenue()).toMatch(/^partial/);
  await outcome;
  expect(revenue()).toBe("complete 2026-01-01=7.3,2026-02-01=21,2026-03-01=0.1");
  await rig.sql(`UPDATE sale SET extra = '{"rank": "first"}' WHERE id = 4`);
  await expect.poll(ranked).toBe("complete 4,5"); // no number is NULL, which is the greatest

  for (const zone of ["Mars/Olympus", "UTC+3", " Asia/Tokyo"])
    await expect(async () => client.fetch(declared.daily({ zone }))).rejects.toThrow(/not the name of a time zone/);
  expect(await connect({ token: tokenFor(1) }).client.fetch(declared.revenue)).toEqual([{ month: null, sum: "28.4" }]);
});

test("what does not fit, or is past a limit, is refused with the reason", async () => {
  const { client } = (await startShop()).connect();
  const deep = Array.from({ length: 40 }).reduce<any>((tree) => plus(tree, 1), col("price"));
  const reasons = new Map<unknown, RegExp>([
    // @ts-expect-error: there is no such column
    [sale.compute("x", plus(col("cost"), 1)), /cost/],
    // @ts-expect-error: a time is no number
    [sale.compute("x", plus(col("soldAt"), 1)), /only integers and numerics/],
    // @ts-expect-error: a number is no JSON
    [sale.compute("x", jsonText(col("price"))), /needs a jsonb column/],
    [sale.compute("x", month(col("soldAt"))), /time zone/],
    [sale.compute("x", deep as typeof amount), /over 32/],
    [sale.compute("x", plus(col("price"), "9".repeat(101))), /over 100 characters/],
    [sale.compute("price", amount), /cannot be called "price"/],
  ]);
  for (const [query, reason] of reasons) await expect(async () => client.fetch(query)).rejects.toThrow(reason);
});

test("a list is paged by a computed column", async () => {
  const { client } = (await startShop()).connect();
  const ids = [];
  const ranked = sale
    .compute("rank", jsonNumber(col("extra"), "rank"))
    .orderBy("rank", "desc")
    .limit(2);
  for (let page = await client.fetch(ranked); page.length > 0;) {
    ids.push(page.map(({ id }: { id: number }) => id));
    page = await client.fetch(ranked.after(page.at(-1)));
  }
  expect(ids.join(" ")).toBe("2,3 1,4");
});

test("a device whose time zone data is wrong calls nothing complete by it, even offline after a reload", async () => {
  const { connect } = await startShop();
  const { DateTimeFormat } = Intl;
  const wrong = vi.spyOn(Intl, "DateTimeFormat").mockImplementation(function (locale, options) {
    return new DateTimeFormat(locale, { ...options, timeZone: "Europe/London" });
  });
  onTestFinished(() => wrong.mockRestore());
  const db = new DatabaseSync(":memory:");
  const storage = () => sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const first = declared.onDay({ zone: "Asia/Tokyo", day: "2026-02-01" });
  let read = "";
  const look = async (tx: any) => void (read = (await tx.read(first)).map(({ id }: { id: number }) => id).join());
  const { client, watch } = connect({ storage: storage(), mutators: { look } });

  // Having the whole table is not enough.
  await client.preload(sale).complete;
  const all = watch(sale);
  await client.mutate.look().outcome;
  expect([read, all.history]).toEqual(["", expect.arrayContaining(["partial 1,2,3,4"])]);
  const shown = watch(first);
  await expect.poll(shown).toBe("complete 2");
  expect(new Set(shown.history)).toEqual(new Set(["partial ", "complete 2"]));
  await client.mutate.look().outcome;
  expect(read).toBe("2");
  await client.close();

  const again = connect({ storage: storage() });
  again.client.setOffline(true);
  await again.client.loaded;
  const offline = again.watch(first);
  again.client.update("sale", { id: 1, soldAt: "2026-01-31T15:30:00Z" });
  await expect.poll(offline).toMatch(/ 1,2$/);
});

test("a token with another zone moves the answer, and no answer mixes the two", async () => {
  const { connect } = await startShop(declared);
  let zone = "Asia/Tokyo";
  const { client, watch } = connect({ token: () => tokenFor(1, { zone }) });
  const revenue = watch(declared.revenue);
  const [tokyo, london] = ["complete 2026-01-01=0.3,2026-02-01=11", "complete 2026-01-01=10.3,2026-02-01=1"];
  await expect.poll(revenue).toBe(tokyo);
  zone = "Europe/London";
  client.refreshToken();
  await expect.poll(revenue).toBe(london);
  expect(new Set(revenue.history.filter((shown) => shown.startsWith("complete")))).toEqual(new Set([tokyo, london]));
});
