/** Each panel is of all the project's issues or comments, and yet the device gets only the few rows that it shows. */
import type { Query } from "@levada/client";
import { useQuery } from "@levada/react";
import type { ReactNode } from "react";
import { Link } from "wouter";
import { queries } from "../data/queries.ts";
import { Ago } from "../ui/Ago.tsx";
import { Avatar } from "../ui/badges.tsx";
import { Nothing, useCutOff } from "../ui/Endless.tsx";

const { timeZone: zone } = Intl.DateTimeFormat().resolvedOptions();
const month = new Intl.DateTimeFormat("en", { month: "long", year: "numeric", timeZone: "UTC" });

export function Dashboard({ project }: { project: bigint }) {
  return (
    <div className="scroll dashboard">
      <Panel title="Most open issues" query={queries.busiestMembers({ project })} empty="No open issue is assigned">
        {(members) =>
          members.map(({ person_id, person, open }) => (
            <Bar key={person_id} value={open} most={members[0]!.open}>
              <Avatar person={person} />
              <span className="clip">{person?.name}</span>
            </Bar>
          ))
        }
      </Panel>
      <Panel title="Most discussed" query={queries.mostDiscussed({ project })} empty="No open issue has comments">
        {(issues) =>
          issues.map((issue) => (
            <Bar key={issue.id} value={issue.commentCount} most={issues[0]!.commentCount}>
              <IssueLink issue={issue} />
            </Bar>
          ))
        }
      </Panel>
      <Panel title="Busiest months" query={queries.busiestMonths({ project, zone })} empty="There are no issues">
        {(months) =>
          months.map(({ month: first, count }) => (
            <Bar key={first} value={count} most={months[0]!.count}>
              {first && Date.parse(first) ? month.format(new Date(first)) : "Some time"}
            </Bar>
          ))
        }
      </Panel>
      <Panel title="Waiting for a comment" query={queries.unanswered({ project })} empty="All have been answered">
        {(issues) =>
          issues.map((issue) => (
            <li key={issue.id}>
              <IssueLink issue={issue} />
              <Ago time={issue.created_at} />
            </li>
          ))
        }
      </Panel>
    </div>
  );
}

interface PanelProps<Row> {
  title: string;
  query: Query<readonly Row[]>;
  empty: string;
  children: (rows: readonly Row[]) => ReactNode;
}

/** It is dimmed while it is only the device's best estimate. */
function Panel<Row>({ title, query, empty, children }: PanelProps<Row>) {
  const result = useQuery(query);
  const cutOff = useCutOff(result);
  return (
    <section aria-label={title}>
      <h2>{title}</h2>
      <ol aria-busy={result.status === "partial"}>{children(result.data)}</ol>
      {result.data.length === 0 && <Nothing result={result} empty={empty} />}
      {result.data.length > 0 && cutOff && <p className="footnote">This counts only what is on this device.</p>}
    </section>
  );
}

function Bar({ value, most, children }: { value: number; most: number; children: ReactNode }) {
  return (
    <li>
      {children}
      <meter value={value} max={most} />
      <data value={value}>{value}</data>
    </li>
  );
}

function IssueLink({ issue }: { issue: { id: bigint; title: string } }) {
  return (
    <Link className="cover clip" href={`/issue/${issue.id}`}>
      {issue.title}
    </Link>
  );
}
