import { useQuery } from "@levada/react";
import { useState } from "react";
import { me } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { priorities, statuses } from "../data/schema.ts";
import { Avatar, LabelDot, PriorityIcon, StatusIcon } from "../ui/badges.tsx";
import { Menu } from "../ui/Picker.tsx";

interface Props<T> {
  chosen: readonly T[];
  onChoose(value: T): void;
  staysOpen?: boolean;
}

export function StatusMenu(props: Props<number>) {
  const choices = statuses.map((name, value) => ({ name, value, icon: <StatusIcon status={value} /> }));
  return <Menu placeholder="Status…" choices={choices} {...props} />;
}

export function PriorityMenu(props: Props<number>) {
  const choices = priorities.map((name, value) => ({ name, value, icon: <PriorityIcon priority={value} /> }));
  return <Menu placeholder="Priority…" choices={choices.reverse()} {...props} />;
}

export function LabelMenu({ project, ...props }: Props<bigint> & { project: bigint }) {
  const { data: labels } = useQuery(queries.labels({ project }));
  const choices = labels.map((label) => ({ name: label.name, value: label.id, icon: <LabelDot label={label} /> }));
  return <Menu placeholder="Label…" choices={choices} {...props} />;
}

/** A project can have thousands of members. Each keystroke is a new query, answered at once from those already held. */
export function PersonMenu({ project, ...props }: Props<bigint | null> & { project: bigint }) {
  const [search, setSearch] = useState("");
  const { data: people } = useQuery(queries.members({ project, name: search }));
  const choices = people.map((person) => ({
    name: person.id === me ? `${person.name} (you)` : person.name,
    value: person.id,
    icon: <Avatar person={person} />,
    found: true,
  }));
  const nobody = { name: "Nobody", value: null, icon: <Avatar person={null} /> };
  return <Menu placeholder="Person…" choices={[nobody, ...choices]} onSearch={setSearch} {...props} />;
}
