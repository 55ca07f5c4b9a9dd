import { usePages } from "@levada/react";
import { Trash2 } from "lucide-react";
import { useEffect, useState, type ReactNode } from "react";
import { client, drafts, me, now } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { newId, type Person } from "../data/schema.ts";
import { Ago } from "../ui/Ago.tsx";
import { Avatar } from "../ui/badges.tsx";
import { confirmed } from "../ui/clicks.ts";
import { Endless } from "../ui/Endless.tsx";
import { Unsaved } from "../ui/Unsaved.tsx";
import { Viewers } from "./Viewers.tsx";

export function Comments({ issueId }: { issueId: bigint }) {
  const pages = usePages(queries.comments({ issue: issueId }));
  return (
    <>
      <Composer issueId={issueId} />
      <Endless pages={pages} empty="No comments yet">
        {pages.data.map((comment) => (
          <Comment key={comment.id} comment={comment} />
        ))}
      </Endless>
    </>
  );
}

interface CommentProps {
  comment: { id: bigint; author_id: bigint; author: Person | undefined; body: string; created_at?: string };
  children?: ReactNode;
}

export function Comment({ comment: { id, author_id, author, body, created_at }, children }: CommentProps) {
  const remove = () => confirmed("Delete this comment?") && client.delete("comment", { id });
  return (
    <li className="comment">
      <Avatar person={author} size={28} />
      <div className="grow">
        <header>
          <strong>{author?.name}</strong>
          {children}
          <Ago time={created_at} />
          <Unsaved table="comment" row={{ id }} />
          {author_id === me && (
            <button className="tool" aria-label="Delete comment" onClick={remove}>
              <Trash2 />
            </button>
          )}
        </header>
        <p>{body}</p>
      </div>
    </li>
  );
}

/** A text that is still there after the user has left the page. Their tabs share it, so none sends it a second time. */
function useDraft(name: string) {
  const [text, setText] = useState(() => localStorage.getItem(drafts + name) ?? "");
  useEffect(() => {
    const follow = () => setText(localStorage.getItem(drafts + name) ?? "");
    addEventListener("storage", follow);
    return () => removeEventListener("storage", follow);
  }, [name]);
  const set = (next: string) => {
    setText(next);
    if (next) localStorage.setItem(drafts + name, next);
    else localStorage.removeItem(drafts + name);
  };
  return [text, set] as const;
}

/** Whether the user has typed here in the last few seconds. */
function useTyping() {
  const [keys, setKeys] = useState(0);
  useEffect(() => {
    const timer = setTimeout(setKeys, 5000, 0);
    return () => clearTimeout(timer);
  }, [keys]);
  return [keys > 0, () => setKeys(keys + 1)] as const;
}

function Composer({ issueId }: { issueId: bigint }) {
  const [body, setBody] = useDraft(`comment on ${issueId}`);
  const [typing, typed] = useTyping();
  const send = () => {
    if (!body.trim()) return;
    client.mutate.comment({ id: newId(), issueId, body: body.trim(), at: now().toISOString() });
    setBody("");
  };
  return (
    <div className="composer">
      <textarea
        placeholder="Leave a comment…"
        value={body}
        onChange={(event) => (typed(), setBody(event.target.value))}
        onKeyDown={(event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && send()}
      />
      <footer>
        <span className="grow faint">The assignee and watchers will be told.</span>
        <Viewers issueId={issueId} typing={typing && body !== ""} />
        <button className="button primary" disabled={!body.trim()} onClick={send}>
          Comment
        </button>
      </footer>
    </div>
  );
}
