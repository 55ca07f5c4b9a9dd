/** Files wait on the device, and go to the backend when there is a network. Their rows follow by themselves. */
import { startAttachments, UploadRefused, type Upload } from "@levada/client/attachments";
import { client, me, now, token } from "./client.ts";
import { newId } from "./schema.ts";

export const fileUrl = (key: string) => `/api/files/${key}`;

/** Unlike `fetch`, this kind of request tells how much it has sent. */
async function upload({ key, blob, signal, onProgress }: Upload): Promise<void> {
  const [body, bearer] = await Promise.all([blob(), token()]);
  signal.throwIfAborted();
  const request = new XMLHttpRequest();
  request.open("PUT", fileUrl(key));
  request.setRequestHeader("authorization", `Bearer ${bearer}`);
  request.upload.onprogress = ({ loaded }) => onProgress(loaded);
  signal.onabort = () => request.abort();
  await new Promise((ended) => {
    request.onloadend = ended;
    request.send(body);
  });
  // Later changes wait while an upload is tried again, so an answer that will not change must end the tries.
  const lasting = request.status >= 400 && request.status < 500 && ![401, 408, 429].includes(request.status);
  if (lasting) throw new UploadRefused(request.responseText);
  if (request.status !== 204) throw new Error("The upload failed, and will be tried again.");
}

export const files = startAttachments(client, { upload });

/** Until the file has been copied, which can take seconds, leaving the page would lose it. */
export function attach(issue_id: bigint, file: File): void {
  const { name, type } = file;
  const { queued } = client.insert("attachment", {
    id: newId(),
    issue_id,
    author_id: me,
    created_at: now(),
    file: files.add(file),
    name,
    type,
  });
  const warn = (event: Event) => event.preventDefault();
  addEventListener("beforeunload", warn);
  void queued.then(() => removeEventListener("beforeunload", warn));
}
