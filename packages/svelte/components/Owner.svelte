<script>
  import { closeSoon, makeClient } from "@levada/client/binding";
  import { provideLevada } from "@levada/svelte";
  import { untrack } from "svelte";

  const props = $props();
  const own = untrack(() => makeClient(props));
  // Unlike `onDestroy`, this is in force at once, also for a component that is dropped before it is mounted.
  $effect.pre(() => () => own && closeSoon(own));
  provideLevada(() => ({ client: own ?? props.client, snapshot: props.snapshot }));
</script>

{@render props.children?.()}
