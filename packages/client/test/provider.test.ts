import { expect, test, vi } from "vitest";
import { keyOf, makeClient } from "../src/provider.ts";

const create = (user: unknown, close = () => {}) => ({ user: String(user ?? ""), close }) as never;

test("a user's id may change its type, and null is a user too", () => {
  const keys = [1, "1", 1n, 2, null].map((user) => keyOf({ user, create }));
  expect([...new Set(keys)]).toHaveLength(3);
  expect(keys).not.toContain(keyOf({}));
});

test.each([{ create }, { user: 1 }, { user: 1, create, client: create(1) }])("a provider refuses %o", (options) => {
  expect(() => makeClient(options as never)).toThrow("either a client, or both create and a user");
});

test("a client of another user is refused and closed", () => {
  const close = vi.fn();
  expect(() => makeClient({ user: 1, create: () => create(2, close) })).toThrow("for the user that it is given");
  expect(close).toHaveBeenCalledOnce();
});
