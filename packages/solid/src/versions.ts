/** The names in which Solid 1 and 2 differ. They are looked up, since a bundler rejects a missing import. */
import * as solid from "solid-js";

export const onMount = (Reflect.get(solid, "onMount") ?? Reflect.get(solid, "onSettled")) as (
  mounted: () => void,
) => void;
export const isHydrating = (Reflect.get(solid, "isHydrating") ??
  (() => Reflect.get(solid, "sharedConfig").context)) as () => unknown;
