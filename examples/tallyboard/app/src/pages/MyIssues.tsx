import { Link } from "wouter";
import { queries } from "../data/queries.ts";
import { Filters, useIssueFilters } from "../issues/filters.tsx";
import { IssueList } from "../issues/items.tsx";

const tabs = { assigned: "Assigned", created: "Created", watching: "Watching" };

export function MyIssues({ tab }: { tab: string }) {
  const mine = tab === "watching" || tab === "created" ? queries[tab] : queries.assigned;
  const filters = useIssueFilters();
  return (
    <>
      <title>My issues · Tallyboard</title>
      <header className="heading">
        <h1>My issues</h1>
      </header>
      <div className="toolbar">
        {Object.entries(tabs).map(([to, name]) => (
          <Link key={to} href={`/mine/${to}`} className={to === tab ? "current" : ""}>
            {name}
          </Link>
        ))}
        <Filters />
      </div>
      <IssueList query={mine(filters)} />
    </>
  );
}
