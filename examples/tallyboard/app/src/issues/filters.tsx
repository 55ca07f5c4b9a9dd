/** Filters live in the address, so a filtered list can be reloaded or sent to someone. */
import { useQuery } from "@levada/react";
import { CircleDashed, Search, SignalHigh, Tag, User, X } from "lucide-react";
import type { ReactNode } from "react";
import { useSearchParams } from "wouter";
import { queries, type IssueFilters } from "../data/queries.ts";
import { priorities, statuses } from "../data/schema.ts";
import { Picker } from "../ui/Picker.tsx";
import { prefixOf } from "./fields.tsx";
import { LabelMenu, PersonMenu, PriorityMenu, StatusMenu } from "./menus.tsx";

function useFilters() {
  const [params, setParams] = useSearchParams();
  const numbers = (name: string) => params.getAll(name).filter((text) => /^\d{1,16}$/.test(text));
  const edit = (change: (next: URLSearchParams) => void) => {
    const next = new URLSearchParams(params);
    change(next);
    setParams(next, { replace: true });
  };
  return {
    text: params.get("text") ?? "",
    status: numbers("status").map(Number),
    priority: numbers("priority").map(Number),
    label: numbers("label").map(BigInt),
    assignee: [...numbers("assignee").map(BigInt), ...(params.has("assignee", "null") ? [null] : [])],
    any: [...params.keys()].some((name) => name !== "user"),
    clear: () => setParams({}, { replace: true }),
    search: (text: string) => edit((next) => (text ? next.set("text", text) : next.delete("text"))),
    toggle: (name: string) => (value: number | bigint | null) =>
      edit((next) => next[next.has(name, String(value)) ? "delete" : "append"](name, String(value))),
  };
}

/** The issue whose key or number a text is, if the list can have it. Any other text is looked for in titles. */
function useNamedIssue(text: string, project: bigint | undefined): bigint | undefined {
  const [, prefix, number] = /^\s*(?:(\p{L}{1,3})-|#)?(\d{1,18})\s*$/u.exec(text) ?? [];
  const { data: issue } = useQuery(number ? queries.issue({ id: BigInt(number) }) : undefined);
  if (!issue || (project ?? issue.project_id) !== issue.project_id) return undefined;
  return !prefix || prefix.toUpperCase() === prefixOf(issue.project) ? issue.id : undefined;
}

/** The filters that are set, as the params of a declared query. */
export function useIssueFilters(project?: bigint): IssueFilters {
  const { text, status, priority, label, assignee } = useFilters();
  const unlessEmpty = <T,>(list: T[]) => (list.length > 0 ? list : undefined);
  const people = assignee.filter((id) => id !== null);
  const id = useNamedIssue(text, project);
  return {
    id,
    words: (id === undefined && text) || undefined,
    statuses: unlessEmpty(status),
    priorities: unlessEmpty(priority),
    labels: unlessEmpty(label),
    ...(assignee.includes(null) ? { assigneesOrNobody: people } : { assignees: unlessEmpty(people) }),
  };
}

/** Labels and people belong to a project. A board has a column for each status, so it shows that filter only if it is set. */
export function Filters({ project, board }: { project?: bigint; board?: boolean }) {
  const { text, status, priority, label, assignee, any, clear, search, toggle } = useFilters();
  const { data: labels } = useQuery(project === undefined ? undefined : queries.labels({ project }));
  const { data: person } = useQuery(assignee[0] ? queries.person({ id: assignee[0] }) : undefined);
  return (
    <>
      <span className="grow" />
      {any && (
        <button className="quiet faint" onClick={clear}>
          <X />
          Clear
        </button>
      )}
      {(!board || status.length > 0) && (
        <Filter name="Status" icon={<CircleDashed />} count={status.length} first={statuses[status[0]!]}>
          <StatusMenu chosen={status} onChoose={toggle("status")} staysOpen />
        </Filter>
      )}
      <Filter name="Priority" icon={<SignalHigh />} count={priority.length} first={priorities[priority[0]!]}>
        <PriorityMenu chosen={priority} onChoose={toggle("priority")} staysOpen />
      </Filter>
      {project !== undefined && (
        <>
          <Filter
            name="Label"
            icon={<Tag />}
            count={label.length}
            first={labels?.find(({ id }) => id === label[0])?.name}
          >
            <LabelMenu project={project} chosen={label} onChoose={toggle("label")} staysOpen />
          </Filter>
          <Filter name="Assignee" icon={<User />} count={assignee.length} first={person?.name ?? "Nobody"}>
            <PersonMenu project={project} chosen={assignee} onChoose={toggle("assignee")} staysOpen />
          </Filter>
        </>
      )}
      <label className="search">
        <Search />
        <input
          type="search"
          aria-label="Search titles and keys"
          placeholder="Search"
          maxLength={64}
          value={text}
          onChange={(event) => search(event.target.value)}
        />
      </label>
    </>
  );
}

function Filter(props: { name: string; icon: ReactNode; count: number; first?: string; children: ReactNode }) {
  const { name, icon, count, first = name } = props;
  const words = count === 0 ? name : count === 1 ? first : `${first} +${count - 1}`;
  return (
    <Picker
      label={`Filter by ${name.toLowerCase()}`}
      className={count ? "button chosen" : "button"}
      face={
        <>
          {icon}
          {words}
        </>
      }
    >
      {props.children}
    </Picker>
  );
}
