/** An issue's fields, each a button that edits it. A `wide` one also spells out its value. */
import type { ShownIssue } from "../data/queries.ts";
import { priorities, statuses, type Project } from "../data/schema.ts";
import { assign, editIssue } from "../data/writes.ts";
import { Avatar, LabelChip, PriorityIcon, StatusIcon } from "../ui/badges.tsx";
import { Picker } from "../ui/Picker.tsx";
import { PersonMenu, PriorityMenu, StatusMenu } from "./menus.tsx";

interface Props {
  issue: ShownIssue;
  wide?: boolean;
}

export function StatusField({ issue: { id, status }, wide }: Props) {
  return (
    <Picker
      label={`Status: ${statuses[status]}`}
      className={wide ? "quiet" : "tool"}
      face={
        <>
          <StatusIcon status={status} />
          {wide && statuses[status]}
        </>
      }
    >
      <StatusMenu chosen={[status]} onChoose={(status) => editIssue(id, { status })} />
    </Picker>
  );
}

export function PriorityField({ issue: { id, priority }, wide }: Props) {
  return (
    <Picker
      label={`Priority: ${priorities[priority]}`}
      className={wide ? "quiet" : "tool"}
      face={
        <>
          <PriorityIcon priority={priority} />
          {wide && priorities[priority]}
        </>
      }
    >
      <PriorityMenu chosen={[priority]} onChoose={(priority) => editIssue(id, { priority })} />
    </Picker>
  );
}

export function AssigneeField({ issue, wide }: Props) {
  const name = issue.assignee?.name ?? "Nobody";
  return (
    <Picker
      label={`Assignee: ${name}`}
      className={wide ? "quiet" : "tool"}
      face={
        <>
          <Avatar person={issue.assignee} />
          {wide && name}
        </>
      }
    >
      <PersonMenu
        project={issue.project_id}
        chosen={[issue.assignee_id]}
        onChoose={(person) => assign(issue.id, person)}
      />
    </Picker>
  );
}

export function Labels({ issue }: Props) {
  return issue.labels.map(({ label }) => label && <LabelChip key={label.id} label={label} />);
}

export const prefixOf = (project: Project | undefined) => project?.name.slice(0, 3).toUpperCase() ?? "";

export function IssueKey({ issue }: { issue: { id: bigint; project: Project | undefined } }) {
  return <span className="key">{`${prefixOf(issue.project)}-${issue.id}`}</span>;
}
