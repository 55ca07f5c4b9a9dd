import { expect, test } from "vitest";
import { isMomentary, statusOf } from "../src/failure.ts";

const refusal = (routine: string) => Object.assign(new Error(), { severity: "ERROR", code: "55000", routine });

test("a mutator that finds a table without its key is tried again, but not for ever", () => {
  expect(isMomentary(refusal("CheckCmdReplicaIdentity"))).toBe(true);
  expect(statusOf(refusal("CheckCmdReplicaIdentity"), true)).toBe(500);
  expect(isMomentary(refusal("currval_oid"))).toBe(false);
});

test("a table that the mutator's own session is using is not waited for", () => {
  const inUse = (routine: string) => Object.assign(refusal(routine), { code: "55006" });
  expect(isMomentary(inUse("CheckTableNotInUse"))).toBe(false);
  expect(isMomentary(inUse("ReplicationSlotAcquire"))).toBe(true);
});
