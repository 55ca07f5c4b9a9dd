// Written by levada generate. Run that again after a migration, and add relations of your own with withRelations.
import { defineSchema } from "@levada/client";

// prettier-ignore
export const schema = defineSchema({
  attachment: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      issue_id: { kind: "int", name: "int8" },
      author_id: { kind: "int", name: "int8" },
      created_at: { kind: "timestamp", name: "timestamptz", default: true },
      file: { kind: "uuid", name: "uuid" },
      name: { kind: "text", name: "text", collated: true },
      type: { kind: "text", name: "text", collated: true },
    },
  },
  comment: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      issue_id: { kind: "int", name: "int8" },
      project_id: { kind: "int", name: "int8" },
      author_id: { kind: "int", name: "int8" },
      created_at: { kind: "timestamp", name: "timestamptz", default: true },
      body: { kind: "text", name: "text", collated: true },
    },
  },
  issue: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      project_id: { kind: "int", name: "int8" },
      creator_id: { kind: "int", name: "int8" },
      assignee_id: { kind: "int", name: "int8", nullable: true },
      created_at: { kind: "timestamp", name: "timestamptz", default: true },
      updated_at: { kind: "timestamp", name: "timestamptz", default: true },
      status: { kind: "int", name: "int2", default: { value: 0 } },
      priority: { kind: "int", name: "int2", default: { value: 0 } },
      title: { kind: "text", name: "text", collated: true },
    },
  },
  issue_label: {
    key: ["issue_id", "label_id"],
    columns: {
      issue_id: { kind: "int", name: "int8" },
      label_id: { kind: "int", name: "int8" },
    },
  },
  label: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      project_id: { kind: "int", name: "int8" },
      name: { kind: "text", name: "text", collated: true },
    },
  },
  member: {
    key: ["project_id", "person_id"],
    columns: {
      project_id: { kind: "int", name: "int8" },
      person_id: { kind: "int", name: "int8" },
      role: { kind: "text", name: "text", collated: true, default: { value: "member" } },
    },
  },
  milestone: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      project_id: { kind: "int", name: "int8" },
      name: { kind: "text", name: "text", collated: true },
      due_at: { kind: "timestamp", name: "timestamptz", nullable: true },
    },
  },
  notification: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      person_id: { kind: "int", name: "int8" },
      issue_id: { kind: "int", name: "int8" },
      created_at: { kind: "timestamp", name: "timestamptz", default: true },
      read: { kind: "bool", name: "bool", default: { value: false } },
      actor_id: { kind: "int", name: "int8", nullable: true },
      comment_id: { kind: "int", name: "int8", nullable: true },
    },
  },
  person: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      name: { kind: "text", name: "text", collated: true },
      avatar: { kind: "text", name: "text", collated: true, nullable: true },
    },
  },
  project: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      name: { kind: "text", name: "text", collated: true },
      headline: { kind: "text", name: "text", collated: true },
      public: { kind: "bool", name: "bool", default: { value: false } },
      updated_at: { kind: "timestamp", name: "timestamptz", default: true },
    },
  },
  watcher: {
    key: ["issue_id", "person_id"],
    columns: {
      issue_id: { kind: "int", name: "int8" },
      person_id: { kind: "int", name: "int8" },
    },
  },
});
