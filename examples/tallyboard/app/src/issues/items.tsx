/** Rows that did not change keep their identity, so with `memo` a patch renders only the items that it touched. */
import type { Query } from "@levada/client";
import { usePages } from "@levada/react";
import { memo, useLayoutEffect, useRef } from "react";
import { Link } from "wouter";
import { now } from "../data/client.ts";
import type { ShownIssue } from "../data/queries.ts";
import { Ago } from "../ui/Ago.tsx";
import { Endless } from "../ui/Endless.tsx";
import { Unsaved } from "../ui/Unsaved.tsx";
import { AssigneeField, IssueKey, Labels, PriorityField, StatusField } from "./fields.tsx";

export const draggedIssue = "application/x-tallyboard-issue";

/** Draws the eye to an item that has only just changed, and slides it in if that took it to the top. */
function useFlash(changedAt: string | undefined) {
  const item = useRef<HTMLLIElement>(null);
  useLayoutEffect(() => {
    const old = changedAt !== undefined && now().getTime() - Date.parse(changedAt) > 1500;
    if (old || matchMedia("(prefers-reduced-motion)").matches) return;
    const element = item.current!;
    element.animate({ backgroundColor: "var(--accent-wash)", offset: 0 }, { duration: 1600, easing: "ease-in" });
    if (element.previousSibling) return;
    element.animate({ marginTop: `${-element.offsetHeight}px`, offset: 0 }, { duration: 220, easing: "ease-out" });
  }, [changedAt]);
  return item;
}

export const IssueCard = memo(function IssueCard({ issue }: { issue: ShownIssue }) {
  return (
    <li
      className="card"
      ref={useFlash(issue.updated_at)}
      draggable
      onDragStart={(event) => event.dataTransfer.setData(draggedIssue, `${issue.id} ${issue.status}`)}
    >
      <header>
        <IssueKey issue={issue} />
        <Unsaved table="issue" row={{ id: issue.id }} />
        <Ago time={issue.updated_at} />
        <AssigneeField issue={issue} />
      </header>
      <Link className="cover" href={`/issue/${issue.id}`} draggable={false}>
        {issue.title}
      </Link>
      <footer>
        <PriorityField issue={issue} />
        <Labels issue={issue} />
      </footer>
    </li>
  );
});

const IssueRow = memo(function IssueRow({ issue }: { issue: ShownIssue }) {
  return (
    <li className="row" ref={useFlash(issue.updated_at)}>
      <PriorityField issue={issue} />
      <IssueKey issue={issue} />
      <StatusField issue={issue} />
      <Link className="cover grow clip" href={`/issue/${issue.id}`}>
        {issue.title}
      </Link>
      <Unsaved table="issue" row={{ id: issue.id }} />
      <Labels issue={issue} />
      <AssigneeField issue={issue} />
      <Ago time={issue.updated_at} />
    </li>
  );
});

export function IssueList({ query }: { query: Query<readonly ShownIssue[]> }) {
  const pages = usePages(query);
  return (
    <div className="scroll" key={JSON.stringify(query.ast)}>
      <Endless pages={pages} empty="No issues match">
        {pages.data.map((issue) => (
          <IssueRow key={issue.id} issue={issue} />
        ))}
      </Endless>
    </div>
  );
}
