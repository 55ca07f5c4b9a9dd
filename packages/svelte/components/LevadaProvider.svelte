<!-- @component Gives the components inside it their user's client, and mounts them anew when the user changes. -->
<script>
  import { keyOf } from "@levada/client/binding";
  import Owner from "./Owner.svelte";

  const props = $props();
  const key = $derived(keyOf(props));
</script>

{#key key}<Owner {...props} />{/key}
