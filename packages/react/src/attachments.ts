"use client";
/** Attachments for React. It is a separate import so that an app without them does not load their code. */
import { attachmentSource, attachmentsSource, type Attachment } from "@levada/client/attachments";
import { useMemo } from "react";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

/** Gives the file with this key, with its local URL and its progress, for as long as the device has it. */
export function useAttachment(key: string | null | undefined): Attachment | undefined {
  const { client } = useScope();
  return useSource(useMemo(() => attachmentSource({ client }, key), [client, key]));
}

/** Gives all the files that the device has, oldest first. */
export function useAttachments(): readonly Attachment[] {
  const { client } = useScope();
  return useSource(useMemo(() => attachmentsSource({ client }), [client]));
}
