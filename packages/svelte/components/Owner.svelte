<script>
  import { closeSoon, expectSame, makeClient } from "@levada/client/binding";
  import { provideLevada } from "@levada/svelte";
  import { untrack } from "svelte";

  const props = $props();
  const own = untrack(() => makeClient(props));
  // Unlike `onDestroy`, this is in force at once, also for a component that is dropped before it is mounted.
  $effect.pre(() => () => own && closeSoon(own));
  const given = untrack(() => props.client);
  provideLevada(() => ({ client: own ?? given, snapshot: props.snapshot }));
  // An error unmounts nothing, so this one waits until the first client's page is gone.
  $effect(() => expectSame(given, props.client));
</script>

{#if props.client === given}{@render props.children?.()}{/if}
