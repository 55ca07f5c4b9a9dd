import type { CSSProperties } from "react";

interface Named {
  id: bigint;
  name: string;
}

/** Steps by the golden angle, so that neighbouring ids get colours far apart. */
function tint(id: bigint, size?: number) {
  return { "--hue": (Number(id % 720n) * 137.5 + 20) % 360, "--size": size && `${size}px` } as CSSProperties;
}

export function Avatar({ person, size = 20 }: { person: Named | null | undefined; size?: number }) {
  const initials = person?.name.split(" ", 2).map((word) => word[0]);
  return (
    <span className={person ? "avatar" : "avatar nobody"} style={tint(person?.id ?? 0n, size)} aria-hidden>
      {initials}
    </span>
  );
}

export function Emblem({ project, size = 17 }: { project: Named; size?: number }) {
  return (
    <span className="emblem" style={tint(project.id, size)} aria-hidden>
      {project.name[0]}
    </span>
  );
}

export function LabelDot({ label }: { label: Named }) {
  return <span className="dot" style={tint(label.id % 10n)} />;
}

export function LabelChip({ label }: { label: Named }) {
  return (
    <span className="chip">
      <LabelDot label={label} />
      {label.name}
    </span>
  );
}

const statusColors = ["#8a91a0", "#e0a21b", "#2f9e63", "#5f6ad8"];

/** A circle that fills as the work goes on. */
export function StatusIcon({ status }: { status: number }) {
  return (
    <svg width="15" height="15" viewBox="0 0 16 16" fill="none" stroke={statusColors[status]} aria-hidden>
      <circle cx="8" cy="8" r="6.5" strokeWidth="1.6" fill={status === 3 ? statusColors[3] : "none"} />
      {status === 3 ? (
        <path d="m5 8.2 2.1 2.1L11 6" stroke="#fff" strokeWidth="1.6" strokeLinecap="round" strokeLinejoin="round" />
      ) : (
        <circle
          cx="8"
          cy="8"
          r="2"
          strokeWidth="4"
          pathLength="8"
          strokeDasharray={`${status * 3} 8`}
          transform="rotate(-90 8 8)"
        />
      )}
    </svg>
  );
}

export function PriorityIcon({ priority }: { priority: number }) {
  return (
    <svg width="15" height="15" viewBox="0 0 16 16" fill="var(--soft)" aria-hidden>
      {priority === 4 ? (
        <>
          <rect x="1" y="1" width="14" height="14" rx="3.5" fill="#ec6a3c" />
          <path d="M8 4.4v4.2M8 11.4v.1" stroke="#fff" strokeWidth="1.9" strokeLinecap="round" />
        </>
      ) : (
        [1, 2, 3].map((bar) => (
          <rect
            key={bar}
            x={bar * 5 - 3.5}
            y={12 - bar * 3.3}
            width="3"
            height={2 + bar * 3.3}
            rx="1"
            opacity={bar <= priority ? 1 : 0.25}
          />
        ))
      )}
    </svg>
  );
}
