import { useQuery } from "@levada/react";
import * as Dialog from "@radix-ui/react-dialog";
import { ChevronRight } from "lucide-react";
import { createContext, useState, type SubmitEvent } from "react";
import { toast } from "sonner";
import { useLocation } from "wouter";
import { queries } from "../data/queries.ts";
import { priorities, statuses } from "../data/schema.ts";
import { createIssue } from "../data/writes.ts";
import { Avatar, Emblem, PriorityIcon, StatusIcon } from "../ui/badges.tsx";
import { ignoreRestOfDoubleClick } from "../ui/clicks.ts";
import { Menu, Picker } from "../ui/Picker.tsx";
import { PersonMenu, PriorityMenu, StatusMenu } from "./menus.tsx";

/** Opens the dialog, for an issue of that status. */
export const OpenNewIssue = createContext<(status: number) => void>(() => {});

export function NewIssue({ status, onClose }: { status: number; onClose(): void }) {
  return (
    <Dialog.Root open onOpenChange={onClose}>
      <Dialog.Overlay className="overlay" />
      <Dialog.Content className="dialog" aria-describedby={undefined}>
        <Form firstStatus={status} onDone={onClose} />
      </Dialog.Content>
    </Dialog.Root>
  );
}

/** The project of the page, or of the issue that it shows. */
function useCurrentProject(): bigint | undefined {
  const [path] = useLocation();
  const [, page, id] = /^\/(project|issue)\/(\d{1,18})\b/.exec(path) ?? [];
  const { data: issue } = useQuery(page === "issue" ? queries.issue({ id: BigInt(id!) }) : undefined);
  return page === "project" ? BigInt(id!) : issue?.project_id;
}

function Form({ firstStatus, onDone }: { firstStatus: number; onDone(): void }) {
  const [, navigate] = useLocation();
  const projects = useQuery(queries.myProjects).data.flatMap(({ project }) => project ?? []);
  const current = useCurrentProject();
  const [chosen = current, choose] = useState<bigint>();
  const [draft, setDraft] = useState({
    title: "",
    status: firstStatus,
    priority: 2,
    assignee_id: null as bigint | null,
  });
  const set = (change: Partial<typeof draft>) => setDraft({ ...draft, ...change });
  const { data: assignee } = useQuery(draft.assignee_id ? queries.person({ id: draft.assignee_id }) : undefined);
  const project = projects.find(({ id }) => id === chosen) ?? projects[0];
  if (!project) return <Dialog.Title className="empty">You are in no project yet</Dialog.Title>;

  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const id = createIssue({ ...draft, title: draft.title.trim(), project_id: project.id });
    toast("Issue created", {
      description: draft.title,
      action: { label: "Open", onClick: () => navigate(`/issue/${id}`) },
    });
    ignoreRestOfDoubleClick();
    onDone();
  };
  const move = (id: bigint) => {
    choose(id);
    set({ assignee_id: null });
  };
  return (
    <form onSubmit={submit}>
      <header>
        <Picker
          label="Project"
          className="button"
          face={
            <>
              <Emblem project={project} />
              {project.name}
            </>
          }
        >
          <Menu
            placeholder="Project…"
            chosen={[project.id]}
            onChoose={move}
            choices={projects.map((one) => ({ name: one.name, value: one.id, icon: <Emblem project={one} /> }))}
          />
        </Picker>
        <ChevronRight />
        <Dialog.Title>New issue</Dialog.Title>
      </header>
      <input
        autoFocus
        placeholder="Issue title"
        value={draft.title}
        onChange={({ target }) => set({ title: target.value })}
      />
      <footer>
        <Picker
          label="Status"
          className="button"
          face={
            <>
              <StatusIcon status={draft.status} />
              {statuses[draft.status]}
            </>
          }
        >
          <StatusMenu chosen={[draft.status]} onChoose={(status) => set({ status })} />
        </Picker>
        <Picker
          label="Priority"
          className="button"
          face={
            <>
              <PriorityIcon priority={draft.priority} />
              {priorities[draft.priority]}
            </>
          }
        >
          <PriorityMenu chosen={[draft.priority]} onChoose={(priority) => set({ priority })} />
        </Picker>
        <Picker
          label="Assignee"
          className="button"
          face={
            <>
              <Avatar person={assignee} size={18} />
              {assignee?.name ?? "Nobody"}
            </>
          }
        >
          <PersonMenu
            project={project.id}
            chosen={[draft.assignee_id]}
            onChoose={(assignee_id) => set({ assignee_id })}
          />
        </Picker>
        <span className="grow" />
        <button className="button primary" disabled={!draft.title.trim()}>
          Create issue
        </button>
      </footer>
    </form>
  );
}
