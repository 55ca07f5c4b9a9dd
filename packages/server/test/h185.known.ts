import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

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
});
