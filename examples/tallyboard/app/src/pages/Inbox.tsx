import type { Answer } from "@levada/client";
import { usePages, useQuery } from "@levada/react";
import { CheckCheck, Mail, MailOpen } from "lucide-react";
import { Link } from "wouter";
import { client } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { IssueKey } from "../issues/fields.tsx";
import { Ago } from "../ui/Ago.tsx";
import { StatusIcon } from "../ui/badges.tsx";
import { Endless } from "../ui/Endless.tsx";

type Note = Answer<typeof queries.inbox>[number];

function describe({ actor, comment, comment_id }: Pick<Note, "actor" | "comment" | "comment_id">): string {
  if (!actor) return "Something has changed";
  if (comment) return `${actor.name}: ${comment.body}`;
  return comment_id ? `${actor.name} wrote a comment, which has been deleted` : `${actor.name} assigned this to you`;
}

export function Inbox() {
  const pages = usePages(queries.inbox);
  const { data: fresh } = useQuery(queries.unread);
  const mark = (id: bigint, read: boolean) => client.update("notification", { id, read });
  const readAll = () => client.mutate.readAll({ upTo: fresh[0]!.created_at! });
  return (
    <>
      <title>Inbox · Tallyboard</title>
      <header className="heading ruled">
        <h1>Inbox</h1>
        <span className="grow" />
        <button className="button" disabled={fresh.length === 0} onClick={readAll}>
          <CheckCheck />
          Mark all as read
        </button>
      </header>
      <div className="scroll">
        <Endless pages={pages} empty="You are all caught up">
          {pages.data.map(
            ({ id, read, issue, created_at, ...event }) =>
              issue && (
                <li key={id} className={read ? "row note read" : "row note"}>
                  <span className="unread" />
                  <StatusIcon status={issue.status} />
                  <Link className="cover grow" href={`/issue/${issue.id}`} onClick={() => read || mark(id, true)}>
                    <strong className="clip">{issue.title}</strong>
                    <span className="clip">{describe(event)}</span>
                  </Link>
                  <IssueKey issue={issue} />
                  <Ago time={created_at} />
                  <button
                    className="tool"
                    aria-label={read ? "Mark as unread" : "Mark as read"}
                    onClick={() => mark(id, !read)}
                  >
                    {read ? <MailOpen /> : <Mail />}
                  </button>
                </li>
              ),
          )}
        </Endless>
      </div>
    </>
  );
}
