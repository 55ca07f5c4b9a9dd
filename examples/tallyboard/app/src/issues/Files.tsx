import type { Answer } from "@levada/client";
import { useQuery } from "@levada/react";
import { useAttachment } from "@levada/react/attachments";
import { File as FileIcon, Paperclip, X } from "lucide-react";
import { useRef, type ChangeEvent } from "react";
import { client, me } from "../data/client.ts";
import { attach, fileUrl } from "../data/files.ts";
import { queries } from "../data/queries.ts";
import { isPicture } from "../data/schema.ts";
import { confirmed } from "../ui/clicks.ts";
import { Unsaved } from "../ui/Unsaved.tsx";

export function Files({ issueId }: { issueId: bigint }) {
  const { data: rows } = useQuery(queries.attachments({ issue: issueId }));
  const input = useRef<HTMLInputElement>(null);
  const choose = ({ target }: ChangeEvent<HTMLInputElement>) => {
    for (const file of target.files!) attach(issueId, file);
    target.value = "";
  };
  return (
    <section className="files" aria-label="Files">
      <ul>
        {rows.map((row) => (
          <Tile key={row.id} row={row} />
        ))}
      </ul>
      <input ref={input} type="file" multiple hidden onChange={choose} />
      <button className="button" onClick={() => input.current!.click()}>
        <Paperclip />
        Attach a file
      </button>
    </section>
  );
}

/** The row shows from the moment that the file is chosen. Until it is saved, the device has the file too. */
function Tile({ row: { id, file, name, type, author_id } }: { row: Answer<typeof queries.attachments>[number] }) {
  const local = useAttachment(file);
  const url = local ? local.url : fileUrl(file);
  const remove = () => confirmed(`Remove ${name}?`) && client.delete("attachment", { id });
  return (
    <li>
      <a href={url} download={name}>
        {isPicture(type) && url ? <img src={url} alt={name} /> : <FileIcon aria-label={name} />}
      </a>
      <footer>
        <span className="grow clip" title={name}>
          {name}
        </span>
        <Unsaved table="attachment" row={{ id }} />
        {author_id === me && (
          <button className="tool" aria-label={`Remove ${name}`} onClick={remove}>
            <X />
          </button>
        )}
      </footer>
      {local?.status === "uploading" && <progress value={local.sent} max={local.size} />}
      {local?.error && <p role="alert">{local.error}</p>}
    </li>
  );
}
