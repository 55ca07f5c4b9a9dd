/** An app's objects may keep their fields in accessors of a class, as Svelte compiles `$state` fields. */
import { defineQueries } from "@levada/client";
import { encodeArgs } from "@levada/client";
import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

function instance(values: Record<string, unknown>): any {
  const prototype = {};
  for (const name in values)
    Object.defineProperty(prototype, name, {
      get: () => values[name],
      set(value) {
        values[name] = value;
      },
    });
  return Object.create(prototype);
}

test("the fields of a class count as params, cursors, columns, arguments and JSON", async () => {
  const sql = `CREATE TABLE todo (id int PRIMARY KEY, title text, done bool, meta jsonb, "constructor" text);
    INSERT INTO todo VALUES (1, 'a', true), (2, 'b', false), (3, 'c', false)`;
  const { rig, schema, q, connect } = await startWorldWithBackend(sql, ["todo"], {
    save: (tx, row) => tx.update("todo", row),
  });
  const client = connect();
  const ids = async (query: unknown) => (await client.fetch(query)).map((row: any) => row.id);
  const declared: any = defineQueries(schema, (q: any) => ({
    todos: (p: any) => q.todo.whereGiven("done", "=", p.done),
  }));
  expect(await ids(declared.todos(instance({ done: true })))).toEqual([1]);
  expect(await ids(q.todo.after(instance({ id: 2 })))).toEqual([3]);

  client.update("todo", Object.assign(instance({ title: "row", editing: true }), { id: 1 }));
  client.mutate.save(Object.assign(instance({ title: "argument" }), { id: 2 }));
  await client.update("todo", { id: 3, meta: [instance({ a: 1 })] }).outcome;
  expect(await rig.saved(`SELECT concat(title, meta, "constructor") FROM todo ORDER BY id`)).toEqual([
    "row",
    "argument",
    'c[{"a": 1}]',
  ]);
});

test("a field of a class that leads back to an enclosing object is left out, and no other", async () => {
  const { rig, connect } = await startWorldWithBackend("CREATE TABLE doc (id int PRIMARY KEY, tree jsonb)", ["doc"], {
    save: (tx, row) => tx.insert("doc", row),
  });
  const shared = { colour: "red" };
  const branch = (parent: unknown) => instance({ parent, style: shared, children: [] });
  const root = branch(null);
  root.children.push(branch(root), branch(root));
  root.children[0].children.push(branch(root.children[0]));
  const client = connect();
  client.insert("doc", { id: 1, tree: root });
  expect(await client.mutate.save({ id: 2, tree: root }).outcome).toMatchObject({ status: "saved" });
  const leaf = { style: shared, children: [] };
  const tree = { parent: null, style: shared, children: [{ style: shared, children: [leaf] }, leaf] };
  expect((await rig.saved("SELECT tree::text FROM doc")).map((text: any) => JSON.parse(text))).toEqual([tree, tree]);

  const graph = Array.from({ length: 30 }, () => instance(Object.fromEntries(Array.from({ length: 30 }).entries())));
  for (const node of graph) graph.forEach((other, i) => other !== node && (node[i] = other));
  for (const cyclic of [root.children[0], graph[0]]) {
    expect(() => client.insert("doc", { id: 3, tree: cyclic })).toThrow("contains itself");
    expect(() => client.mutate.save({ id: 3, tree: cyclic })).toThrow("contains itself");
  }
});

class Branch {
  #parent: Branch | undefined;
  readonly children: Branch[] = [];
  get parent() {
    return this.#parent;
  }
  set parent(parent) {
    this.#parent = parent;
  }
}

test("a tree with accessors for its parents, in part or twice, can be a mutator's argument", async () => {
  const { connect } = await startWorldWithBackend("SELECT 1", [], { it() {} });
  const [root, child] = [new Branch(), new Branch()];
  child.parent = root;
  root.children.push(child);
  for (const value of [child, { draft: root, published: root }])
    expect.soft(() => connect().mutate.it(value), "the tree was refused for a cycle").not.toThrow();
  expect(encodeArgs({ child, draft: root, published: root })).toEqual({
    child: { children: [] },
    draft: { children: [{ children: [] }] },
    published: { children: [{ children: [] }] },
  });
});
