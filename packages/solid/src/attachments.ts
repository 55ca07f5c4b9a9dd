/** Attachments for Solid 1 and 2. It is a separate import so that an app without them does not load their code. */
import { attachmentSource, attachmentsSource, type Attachment } from "@levada/client/attachments";
import type { Accessor } from "solid-js";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

/** Gives the file with this key, with its local URL and its progress, for as long as the device has it. */
export function useAttachment(key: Accessor<string | null | undefined>): Accessor<Attachment | undefined> {
  const scope = useScope();
  return useSource(scope, () => attachmentSource(scope, key()));
}

/** Gives all the files that the device has, oldest first. */
export function useAttachments(): Accessor<readonly Attachment[]> {
  const scope = useScope();
  return useSource(scope, () => attachmentsSource(scope));
}
