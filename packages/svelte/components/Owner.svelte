<script>
  import { clientFrom } from "@levada/client/binding";
  import { provideLevada } from "@levada/svelte";
  import { untrack } from "svelte";

  const props = $props();
  const { client, close, isSame, expectSame } = untrack(() => clientFrom(props));
  // Unlike `onDestroy`, this is in force at once, also for a component that is dropped before it is mounted.
  $effect.pre(() => close);
  provideLevada(() => ({ client, snapshot: props.snapshot }));
  $effect(() => expectSame(props.client));
</script>

{#if isSame(props.client)}{@render props.children?.()}{/if}
