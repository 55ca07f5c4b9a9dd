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

test("a branch of a tree whose nodes keep their parent in an accessor can be a mutator's argument", async () => {
  const { connect } = await startWorldWithBackend("SELECT 1", [], { it() {} });
  const [root, child] = [new Branch(), new Branch()];
  child.parent = root;
  root.children.push(child);
  expect(() => connect().mutate.it(child), "the tree was refused for a cycle").not.toThrow();
});
