/** Names the writes of one launch of the app, which the protocol calls a run, so that Postgres knows them again if they come from a backup. */

/** Random digits in base 36. Those of the time are added in, since an app may seed `Math.random` alike in each launch. */
function randomDigits(length: number): string {
  const time = Math.trunc(Math.abs(Date.now())).toString(36).padStart(length, "0");
  return Array.from(time, (digit) => ((parseInt(digit, 36) + Math.floor(Math.random() * 36)) % 36).toString(36)).join(
    "",
  );
}

export function newLaunch() {
  const tab = randomDigits(13);
  let writes = 0;
  return {
    tab,
    /** The next write's name. Its prefix tells the ledger that this is not among the launches that it once forgot. */
    name: () => `zz_${tab}.${++writes}`,
  };
}
