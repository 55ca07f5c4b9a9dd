/** The text messages that a node sends. */
import type { Problem } from "../api.ts";
import type { Place } from "./place.ts";

export interface Welcome {
  readonly client: string;
  readonly epoch: string;
  readonly history: string;
  /** Postgres has lost the version that the hello named, so the first patch may go back. */
  readonly rewound?: boolean;
  readonly line?: string;
  readonly schema_id: string;
  readonly schema?: object;
  readonly beat_ms: number;
  readonly quick_beat_ms?: number;
  readonly node?: string;
  readonly presence?: boolean;
  readonly parts?: boolean;
  readonly tried?: Tried;
  readonly former?: Readonly<Record<string, number>>;
}

export interface NodeError extends Problem {
  readonly action: "retry" | "resync" | "stop";
  readonly retry_ms: number;
  readonly try?: string;
  readonly lost_from?: number;
  readonly no_session?: boolean;
}

export interface Compared {
  readonly id: string;
  readonly schema: object;
  readonly missing?: readonly number[];
}

/** What a spare hears before it takes over. */
export type SpareMessage =
  { type: "watching"; node: string; beat_ms: number } | { type: "alarm" | "ready" | "prepared" | "beat" | "error" };

export type NodeMessage =
  | ({ type: "welcome" } & Welcome)
  | ({ type: "schema" } & Pick<Welcome, "schema_id" | "schema">)
  | { type: "whole"; id: string }
  | ({ type: "compared" } & Compared)
  | { type: "line"; line: string }
  | { type: "need_content" }
  | { type: "verify"; kept: string; sum?: string; digest?: number }
  | { type: "stored"; step: number }
  | { type: "beat"; behind_ms: number; idle?: boolean; rest_ms?: number }
  | { type: "got"; parts?: number }
  | { type: "invite" }
  | ({ type: "place" } & Place)
  | { type: "move"; try?: string; spare?: boolean }
  | ({ type: "error" } & NodeError);

/** By launch, the first and the last number of each range of origins that Postgres has settled, and does not hold. */
export type Tried = Readonly<Record<string, readonly (readonly [number, number])[]>>;
