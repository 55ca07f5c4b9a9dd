import { useQuery } from "@levada/react";
import { usePresence } from "@levada/react/presence";
import { me } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { Avatar } from "../ui/badges.tsx";

const MOST_SHOWN = 4;

/** The other people who have this issue open. Each is shown once, however many tabs they have. */
export function Viewers({ issueId, typing }: { issueId: bigint; typing: boolean }) {
  const { others } = usePresence({ table: "issue", key: { id: issueId }, state: { typing } });
  const typists = others.filter(({ state }) => state.typing).map(({ user }) => user);
  const users = new Set([...typists, ...others.map(({ user }) => user)]);
  users.delete(String(me));
  return (
    <ul className="viewers faint" aria-label="Also here">
      {[...users].slice(0, MOST_SHOWN).map((user) => (
        <Viewer key={user} id={BigInt(user)} typing={typists.includes(user)} />
      ))}
      {users.size > MOST_SHOWN && <li>+{users.size - MOST_SHOWN}</li>}
    </ul>
  );
}

function Viewer({ id, typing }: { id: bigint; typing: boolean }) {
  const { data: person } = useQuery(queries.person({ id }));
  return (
    <li title={person?.name}>
      <Avatar person={person} />
      {typing && person && `${person.name} is typing…`}
    </li>
  );
}
