import { Link } from "wouter";
import { me } from "../data/client.ts";
import { Filters, useFilteredIssues } from "../issues/filters.tsx";
import { IssueList } from "../issues/items.tsx";

const tabs = { assigned: "Assigned", created: "Created", watching: "Watching" };

export function MyIssues({ tab }: { tab: string }) {
  const issues = useFilteredIssues();
  const mine =
    tab === "watching"
      ? issues.whereExists("watchers", (watchers) => watchers.where("person_id", "=", me))
      : issues.where(tab === "created" ? "creator_id" : "assignee_id", "=", me);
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
      <IssueList query={mine.orderBy(tab === "created" ? "created_at" : "updated_at", "desc")} />
    </>
  );
}
