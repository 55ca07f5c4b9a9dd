import { usePages, useQuery } from "@levada/react";
import { Plus } from "lucide-react";
import { use, useState, type DragEvent } from "react";
import { queries, type IssueFilters } from "../data/queries.ts";
import { statuses } from "../data/schema.ts";
import { editIssue } from "../data/writes.ts";
import { draggedIssue, IssueCard } from "../issues/items.tsx";
import { OpenNewIssue } from "../issues/NewIssue.tsx";
import { StatusIcon } from "../ui/badges.tsx";
import { Endless, useCutOff } from "../ui/Endless.tsx";

interface BoardProps {
  project: bigint;
  filters: IssueFilters;
}

export function Board({ project, filters }: BoardProps) {
  return (
    <div className="board">
      {statuses.map((name, status) => (
        <Column key={name} project={project} filters={filters} status={status} />
      ))}
    </div>
  );
}

function Column({ project, filters, status }: BoardProps & { status: number }) {
  const pages = usePages(queries.projectIssues({ ...filters, project, status, pageSize: 25 }));
  const counts = useQuery(queries.boardCounts({ ...filters, project }));
  const count = counts.data.find((group) => group.status === status)?.count ?? 0;
  const cutOff = useCutOff(counts);
  const openNewIssue = use(OpenNewIssue);
  const [target, setTarget] = useState(false);

  const hover = (event: DragEvent) => {
    if (!event.dataTransfer.types.includes(draggedIssue)) return;
    event.preventDefault();
    setTarget(true);
  };
  const drop = (event: DragEvent) => {
    const [id, from] = event.dataTransfer.getData(draggedIssue).split(" ");
    if (id && Number(from) !== status) editIssue(BigInt(id), { status });
    setTarget(false);
  };
  return (
    <section
      className={target ? "column target" : "column"}
      aria-label={statuses[status]}
      onDragOver={hover}
      onDragLeave={() => setTarget(false)}
      onDrop={drop}
    >
      <header>
        <StatusIcon status={status} />
        <h2>{statuses[status]}</h2>
        <span className="grow faint" aria-busy={counts.status === "partial"}>
          {cutOff ? `${count} on this device` : count}
        </span>
        <button className="tool" aria-label="Add an issue" onClick={() => openNewIssue(status)}>
          <Plus />
        </button>
      </header>
      <div className="scroll">
        <Endless pages={pages} empty="No issues">
          {pages.data.map((issue) => (
            <IssueCard key={issue.id} issue={issue} />
          ))}
        </Endless>
      </div>
    </section>
  );
}
