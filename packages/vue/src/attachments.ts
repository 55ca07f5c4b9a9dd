/** Attachments for Vue. It is a separate import so that an app without them does not load their code. */
import { attachmentSource, attachmentsSource, type Attachment } from "@levada/client/attachments";
import { toValue, type ComputedRef, type MaybeRefOrGetter } from "vue";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

/** Gives the file with this key, with its local URL and its progress, for as long as the device has it. */
export function useAttachment(key: MaybeRefOrGetter<string | null | undefined>): ComputedRef<Attachment | undefined> {
  const scope = useScope();
  return useSource(scope, () => attachmentSource(scope, toValue(key)));
}

/** Gives all the files that the device has, oldest first. */
export function useAttachments(): ComputedRef<readonly Attachment[]> {
  const scope = useScope();
  return useSource(scope, () => attachmentsSource(scope));
}
