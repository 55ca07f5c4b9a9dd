import { useQuery } from "@levada/react";
import { ChevronsUpDown, CircleUser, Eraser, Inbox, SquarePen } from "lucide-react";
import { use, useEffect, useState } from "react";
import { Link, useLocation } from "wouter";
import { api, client, me, switchUser, wipe } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { OpenNewIssue } from "../issues/NewIssue.tsx";
import { Avatar, Emblem } from "../ui/badges.tsx";
import { useCutOff } from "../ui/Endless.tsx";
import { Menu, Picker } from "../ui/Picker.tsx";
import { KeptWrites } from "./KeptWrites.tsx";
import { SyncPanel } from "./SyncPanel.tsx";

export function Sidebar({ open, onLeave }: { open: boolean; onLeave(): void }) {
  const [path] = useLocation();
  const openNewIssue = use(OpenNewIssue);
  const { data: memberships } = useQuery(queries.myProjects);
  const { data: unread } = useQuery(queries.unreadCount);
  const { data: person } = useQuery(queries.person({ id: me }));
  const to = (section: string, tab = "") => ({
    href: section + tab,
    className: path.startsWith(section) ? "current" : "",
    onClick: onLeave,
  });
  return (
    <aside className={open ? "sidebar open" : "sidebar"}>
      <div className="brand">
        <img src="/logo.svg" alt="" width={22} />
        Tallyboard
      </div>
      <button className="button" onClick={() => openNewIssue(0)}>
        <SquarePen />
        <span className="grow">New issue</span>
        <kbd>C</kbd>
      </button>
      <nav className="scroll">
        <Link {...to("/inbox")}>
          <Inbox />
          <span className="grow">Inbox</span>
          {unread > 0 && <span className="badge">{unread}</span>}
        </Link>
        <Link {...to("/mine/", "assigned")}>
          <CircleUser />
          My issues
        </Link>
        <h2>Projects</h2>
        {memberships.map(
          ({ project }) =>
            project && (
              <Link key={project.id} {...to(`/project/${project.id}/`, "board")}>
                <Emblem project={project} />
                {project.name}
              </Link>
            ),
        )}
      </nav>
      <KeptWrites />
      <SyncPanel />
      <Picker
        label="Switch user"
        className="quiet account"
        face={
          <>
            <Avatar person={person} size={26} />
            <span className="grow clip">{person?.name}</span>
            <ChevronsUpDown className="faint" />
          </>
        }
      >
        <UserMenu />
      </Picker>
    </aside>
  );
}

async function wipeCopy() {
  const unsaved = client.status.current.pendingWrites + client.keptWrites.length > 0;
  if (unsaved && !confirm("Some of your changes are not saved yet, and will be lost. Wipe them too?")) return;
  await wipe();
}

function UserMenu() {
  const [ids, setIds] = useState([me]);
  const [unreached, setUnreached] = useState(false);
  useEffect(() => {
    api("people").then(
      async (response) => setIds((await response.json()).map(BigInt)),
      () => setUnreached(true),
    );
  }, []);
  const result = useQuery(queries.people({ ids }));
  const people = result.data;
  const lacksSome = (useCutOff(result) && people.length < ids.length) || unreached;
  const choices = people.map((person) => ({ name: person.name, value: person.id, icon: <Avatar person={person} /> }));
  const wiping = { name: "Wipe this device’s copy", value: null, icon: <Eraser className="faint" /> };
  return (
    <>
      <Menu
        placeholder="Switch to…"
        choices={[...choices, wiping]}
        chosen={[me]}
        onChoose={(user) => (user === null ? wipeCopy() : switchUser(user))}
      />
      {lacksSome && <p className="footnote">Other users are listed once you are online.</p>}
    </>
  );
}
