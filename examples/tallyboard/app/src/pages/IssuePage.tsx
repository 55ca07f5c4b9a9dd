import { useQuery } from "@levada/react";
import { Bell, BellOff, ChevronRight, Tag, Trash2 } from "lucide-react";
import { useSyncExternalStore } from "react";
import { Link, useLocation } from "wouter";
import { client, me } from "../data/client.ts";
import { files } from "../data/files.ts";
import { queries, type ShownIssue } from "../data/queries.ts";
import { editIssue } from "../data/writes.ts";
import { Comments } from "../issues/Comments.tsx";
import { AssigneeField, IssueKey, Labels, PriorityField, StatusField } from "../issues/fields.tsx";
import { Files } from "../issues/Files.tsx";
import { LabelMenu } from "../issues/menus.tsx";
import { Ago } from "../ui/Ago.tsx";
import { Avatar, Emblem } from "../ui/badges.tsx";
import { confirmed } from "../ui/clicks.ts";
import { Editable } from "../ui/Editable.tsx";
import { Nothing } from "../ui/Endless.tsx";
import { Picker } from "../ui/Picker.tsx";
import { Unsaved } from "../ui/Unsaved.tsx";

const phone = matchMedia("(width < 800px)");

function followWidth(listener: () => void) {
  phone.addEventListener("change", listener);
  return () => phone.removeEventListener("change", listener);
}

/** The list that led here has already brought the issue's row, so the page draws before the node has heard of it. */
export function IssuePage({ id }: { id: bigint }) {
  const result = useQuery(queries.issue({ id }));
  const [, navigate] = useLocation();
  const narrow = useSyncExternalStore(followWidth, () => phone.matches);
  const issue = result.data;
  if (!issue) return <Nothing result={result} empty="This issue was deleted, or you are not in its project" />;

  const board = `/project/${issue.project_id}/board`;
  const remove = () => {
    if (!confirmed("Delete this issue, with its comments and files?")) return;
    // Otherwise the deletion would wait for their uploads.
    for (const { file } of client.watch(queries.attachments({ issue: id })).current.data)
      void files.get(file)?.cancel();
    client.mutate.deleteIssue({ issueId: id });
    navigate(board);
  };
  return (
    <>
      <title>{`${issue.title} · Tallyboard`}</title>
      <header className="heading ruled">
        {issue.project && (
          <Link href={board}>
            <Emblem project={issue.project} />
            {issue.project.name}
          </Link>
        )}
        <ChevronRight />
        <IssueKey issue={issue} />
        <Unsaved table="issue" row={{ id }} />
        <span className="grow" />
        <button className="tool" aria-label="Delete issue" title="Delete issue" onClick={remove}>
          <Trash2 />
        </button>
      </header>
      <div className="issue">
        <div className="scroll">
          <article>
            <Editable
              label="Title"
              className="title"
              value={issue.title}
              onSave={(title) => editIssue(id, { title }, issue)}
            />
            <p className="byline">
              <Avatar person={issue.creator} />
              <strong>{issue.creator?.name}</strong> opened this <Ago time={issue.created_at} />
            </p>
            {narrow && <Properties issue={issue} />}
            <Files issueId={id} />
            <h2>Comments</h2>
            <Comments issueId={id} />
          </article>
        </div>
        {!narrow && <Properties issue={issue} />}
      </div>
    </>
  );
}

function Properties({ issue }: { issue: ShownIssue }) {
  const { data: watchers } = useQuery(queries.watchers({ issue: issue.id }));
  const { data: offered } = useQuery(queries.labels({ project: issue.project_id }));
  const watching = watchers.some(({ person_id }) => person_id === me);
  const labels = issue.labels.map(({ label_id }) => label_id);
  const toggleLabel = (label_id: bigint) =>
    client[labels.includes(label_id) ? "delete" : "upsert"]("issue_label", { issue_id: issue.id, label_id });
  const toggleWatch = () => client[watching ? "delete" : "upsert"]("watcher", { issue_id: issue.id, person_id: me });
  return (
    <aside className="properties">
      <h2>Properties</h2>
      <StatusField issue={issue} wide />
      <PriorityField issue={issue} wide />
      <AssigneeField issue={issue} wide />
      <h2>
        Labels
        {offered.map(({ id }) => (
          <Unsaved key={id} table="issue_label" row={{ issue_id: issue.id, label_id: id }} />
        ))}
      </h2>
      <Picker
        label="Labels"
        className={labels.length ? "quiet labels" : "quiet faint"}
        face={
          labels.length ? (
            <Labels issue={issue} />
          ) : (
            <>
              <Tag />
              Add a label
            </>
          )
        }
      >
        <LabelMenu project={issue.project_id} chosen={labels} onChoose={toggleLabel} staysOpen />
      </Picker>
      <h2>
        Watchers
        <Unsaved table="watcher" row={{ issue_id: issue.id, person_id: me }} />
      </h2>
      <ul>
        {watchers.map(({ person_id, person }) => (
          <li key={person_id}>
            <Avatar person={person} />
            {person?.name}
          </li>
        ))}
      </ul>
      <button className="quiet faint" onClick={toggleWatch}>
        {watching ? <BellOff /> : <Bell />}
        {watching ? "Stop watching" : "Watch this issue"}
      </button>
    </aside>
  );
}
