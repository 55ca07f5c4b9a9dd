/** Which of the app's addresses a client dials next. */
import { expect, test } from "vitest";
import { newNodes } from "../src/sync/nodes.ts";

function placedAt(second: number) {
  const nodes = newNodes(["a:1", "b:1", "c:1", "d:1"]);
  const name = (at: number) => new URL(nodes.urls[at]!).host;
  nodes.place.take({ home: name(0), second: name(second) });
  return nodes;
}

test.each([1, 2, 3])("spares try the second node, %i, and then each other", (second) => {
  const tried = [1, 2, 3].map(placedAt(second).after);
  expect(tried).toEqual([...new Set([second, 1, 2, 3])]);
});

test("a client returns to a node that it has left only after all others", () => {
  const nodes = placedAt(3);
  const dialed = Array.from({ length: 5 }, () => (nodes.place.leave(nodes.at), (nodes.at = nodes.after(1))));
  expect(dialed).toEqual([3, 1, 2, 3, 0]);
});
