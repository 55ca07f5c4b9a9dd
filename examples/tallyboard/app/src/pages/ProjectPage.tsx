import { usePages, useQuery } from "@levada/react";
import { ChartBar, Flag, List, MessageSquare, SquareKanban } from "lucide-react";
import { Link, useSearch } from "wouter";
import { client } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { Comment } from "../issues/Comments.tsx";
import { Filters, useIssueFilters } from "../issues/filters.tsx";
import { IssueList } from "../issues/items.tsx";
import { day } from "../ui/Ago.tsx";
import { Emblem } from "../ui/badges.tsx";
import { Editable } from "../ui/Editable.tsx";
import { Endless, Nothing } from "../ui/Endless.tsx";
import { Board } from "./Board.tsx";
import { Dashboard } from "./Dashboard.tsx";

const tabs = [
  { tab: "board", name: "Board", Icon: SquareKanban },
  { tab: "list", name: "List", Icon: List },
  { tab: "activity", name: "Activity", Icon: MessageSquare },
  { tab: "dashboard", name: "Dashboard", Icon: ChartBar },
];

export function ProjectPage({ id, tab }: { id: bigint; tab: string }) {
  const result = useQuery(queries.project({ id }));
  const filters = useIssueFilters(id);
  const search = useSearch();
  const project = result.data;
  if (!project) return <Nothing result={result} empty="There is no such project, or you are not in it" />;

  const next = project.milestones.find(({ due_at }) => due_at && due_at > new Date().toISOString());
  return (
    <>
      <title>{`${project.name} · Tallyboard`}</title>
      <header className="heading">
        <Emblem project={project} size={22} />
        <h1>{project.name}</h1>
        <Editable
          label="Headline"
          className="headline"
          value={project.headline}
          onSave={(headline) => client.mutate.setHeadline({ projectId: id, headline })}
        />
        {next && (
          <span className="chip">
            <Flag />
            {next.name} · {day.format(new Date(next.due_at!))}
          </span>
        )}
      </header>
      <div className="toolbar">
        {tabs.map(({ tab: to, name, Icon }) => (
          <Link key={to} href={`/project/${id}/${to}${search && `?${search}`}`} className={to === tab ? "current" : ""}>
            <Icon />
            {name}
          </Link>
        ))}
        {(tab === "board" || tab === "list") && <Filters project={id} board={tab === "board"} />}
      </div>
      {tab === "board" && <Board project={id} filters={filters} />}
      {tab === "list" && <IssueList query={queries.projectIssues({ ...filters, project: id })} />}
      {tab === "activity" && <Activity project={id} />}
      {tab === "dashboard" && <Dashboard project={id} />}
    </>
  );
}

function Activity({ project }: { project: bigint }) {
  const pages = usePages(queries.activity({ project }));
  return (
    <div className="scroll">
      <article>
        <Endless pages={pages} empty="Nobody has commented yet">
          {pages.data.map((comment) => (
            <Comment key={comment.id} comment={comment}>
              <Link className="clip" href={`/issue/${comment.issue_id}`}>
                on {comment.issue?.title}
              </Link>
            </Comment>
          ))}
        </Endless>
      </article>
    </div>
  );
}
