import { useFailedWrites, usePreload, useQuery } from "@levada/react";
import { useEffect, useState } from "react";
import { toast, Toaster } from "sonner";
import { Redirect, Route, Switch } from "wouter";
import { queries } from "../data/queries.ts";
import { NewIssue, OpenNewIssue } from "../issues/NewIssue.tsx";
import { Inbox } from "../pages/Inbox.tsx";
import { IssuePage } from "../pages/IssuePage.tsx";
import { MyIssues } from "../pages/MyIssues.tsx";
import { ProjectPage } from "../pages/ProjectPage.tsx";
import { Nothing } from "../ui/Endless.tsx";
import { whatFailed, whyFailed } from "./failures.ts";
import { Header } from "./Header.tsx";
import { Sidebar } from "./Sidebar.tsx";

export function App() {
  const [newIssue, setNewIssue] = useState<number>();
  const [menu, setMenu] = useState(false);
  const { data: memberships } = useQuery(queries.myProjects);

  useFailedWrites((write) => {
    if (write.code === "cancelled") return; // the user has removed its file
    const unsure = write.code === "held" ? "is held" : "may not have been saved";
    toast.error(`${whatFailed(write)} ${write.status === "rejected" ? "was not saved" : unsure}`, {
      description: whyFailed(write),
    });
  });

  useEffect(() => {
    const press = (event: KeyboardEvent) => {
      const typing = (event.target as Element).matches("input, textarea");
      if (event.key !== "c" || event.ctrlKey || event.metaKey || event.altKey || typing) return;
      event.preventDefault();
      setNewIssue(0);
    };
    addEventListener("keydown", press);
    return () => removeEventListener("keydown", press);
  }, []);

  return (
    <OpenNewIssue value={setNewIssue}>
      <div className="shell">
        <Sidebar open={menu} onLeave={() => setMenu(false)} />
        <Header onMenu={() => setMenu(!menu)} />
        <main>
          <Pages />
        </main>
      </div>
      {newIssue !== undefined && <NewIssue status={newIssue} onClose={() => setNewIssue(undefined)} />}
      {memberships.map(({ project_id }) => (
        <Preload key={project_id} project={project_id} />
      ))}
      <Toaster theme="system" richColors />
    </OpenNewIssue>
  );
}

/** Keeps a project's latest issues on the device, so that it opens at once, and offline. */
function Preload({ project }: { project: bigint }) {
  usePreload(queries.projectIssues({ project }));
  usePreload(queries.labels({ project }));
  return null;
}

function Pages() {
  return (
    <Switch>
      <Route path="/inbox" component={Inbox} />
      <Route path="/mine/:tab">{({ tab }) => <MyIssues tab={tab} />}</Route>
      <Route path={/^\/project\/(?<id>\d{1,18})\/(?<tab>board|list|activity|dashboard)$/}>
        {({ id, tab }) => <ProjectPage key={id} id={BigInt(id!)} tab={tab!} />}
      </Route>
      <Route path={/^\/issue\/(?<id>\d{1,18})$/}>{({ id }) => <IssuePage key={id} id={BigInt(id!)} />}</Route>
      <Route component={Home} />
    </Switch>
  );
}

function Home() {
  const result = useQuery(queries.myProjects);
  const first = result.data[0];
  if (!first) return <Nothing result={result} empty="You are in no project yet" />;
  return <Redirect to={`/project/${first.project_id}/board`} replace />;
}
