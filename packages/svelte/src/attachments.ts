/** Attachments for Svelte 5. It is a separate import so that an app without them does not load their code. */
import { attachmentSource, attachmentsSource, type Attachment } from "@levada/client/attachments";
import { gettersFor } from "@levada/client/binding";
import type { Current } from "./index.ts";
import { useScope } from "./scope.ts";
import { useSource } from "./source.ts";

/** Gives the file with this key, with its local URL and its progress, for as long as the device has it. */
export function useAttachment(key: () => string | null | undefined): Current<Attachment | undefined> {
  const scope = useScope();
  const read = useSource(scope, () => attachmentSource(scope, key()));
  return gettersFor(() => ({ current: read() }), ["current"]);
}

/** Gives all the files that the device has, oldest first. */
export function useAttachments(): Current<readonly Attachment[]> {
  const scope = useScope();
  const source = attachmentsSource(scope);
  const read = useSource(scope, () => source);
  return gettersFor(() => ({ current: read() }), ["current"]);
}
