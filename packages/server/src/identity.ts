import { literal } from "./statement.ts";

/** Whose rights a connection has. */
export type Identity = { readonly login: string; readonly role: string };

const become = (login: string, role: string, untilCommit: boolean) =>
  `set_config('session_authorization', ${login}, ${untilCommit}), set_config('role', ${role}, ${untilCommit})`;

const becomeMutator = become("current_setting('levada.login')", "current_setting('levada.role')", true);

/** Gives an `Identity`. */
export const whoAmI = "SELECT current_setting('session_authorization') AS login, current_setting('role') AS role";

/** Runs a script as somebody else than the mutator. It must come after `asBackend`, which notes who that is. */
export const asOther = ({ login, role }: Identity, script: string) =>
  `SELECT concat(${become(literal(login), literal(role), true)}); ${script}; SELECT concat(${becomeMutator})`;

/**
 * A mutator may have taken another identity. The backend's `own` runs the `select`, and is what the connection has after
 * the commit. Until then the mutator gets its identity back.
 */
export function asBackend(own: Identity, select: string | undefined): string {
  // This restores even an identity that looks unchanged, since SET LOCAL can hide an earlier SET.
  const becomeOwn = become(literal(own.login), literal(own.role), false);
  return `SELECT concat(set_config('levada.login', current_setting('session_authorization'), true),
    set_config('levada.role', current_setting('role'), true), ${becomeOwn}${select ? `); ${select}, concat(` : ","}
    ${becomeMutator})`;
}
