/** Tabs that take the lead from each other. */
import { expect, onTestFinished, test, vi } from "vitest";
import { joinTabs } from "../src/tabs/tabs.ts";
import { webLocks } from "./locks.ts";

test("a tab whose lock is stolen before it has heard of the grant does not lead, and is next in line", async () => {
  vi.stubGlobal("navigator", { locks: webLocks() });
  const leaders = new Set<string>();
  async function join(tab: string) {
    const leading = (leads: boolean) => void (leads ? leaders.add(tab) : leaders.delete(tab));
    const tabs = await joinTabs("stolen", tab, { heard() {}, leading });
    onTestFinished(tabs.close);
    return tabs;
  }
  const [first, second, third] = [await join("first"), await join("second"), await join("third")];
  second.takeLead();
  third.takeLead();
  await expect.poll(() => leaders.has("third")).toBe(true);
  expect([...leaders]).toEqual(["third"]);
  first.close();
  third.close();
  await expect.poll(() => leaders.has("second")).toBe(true);
});
