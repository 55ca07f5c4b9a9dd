// Written by levada generate. Run that again after a migration, and add relations of your own with withRelations.
import { defineSchema } from "@levada/client";

// prettier-ignore
export const schema = defineSchema({
  delivery: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int4", serial: true, default: true },
      user_id: { kind: "int", name: "int8" },
      courierId: { kind: "int", name: "int8", nullable: true },
      signer: { kind: "int", name: "int8", nullable: true },
      warehouse_id: { kind: "int", name: "int4", nullable: true },
    },
    relations: {
      user: { table: "users", on: { id: "user_id" }, one: true },
      courier: { table: "users", on: { id: "courierId" }, one: true },
      signer_row: { table: "users", on: { id: "signer" }, one: true },
      ratings: { table: "rating", on: { delivery_id: "id" } },
      users: { table: "users", on: { id: "user_id" }, via: { table: "rating", on: { delivery_id: "id" } } },
    },
  },
  profile: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8" },
      rating: { kind: "int", name: "int2", nullable: true, default: { value: 3 } },
      ["__proto__"]: { kind: "bytes", name: "bytea", nullable: true },
      "two words": { kind: "date", name: "date", nullable: true },
      email: { kind: "text", name: "citext", collated: true, fold: "full", namespace: "public", nullable: true },
      country: { kind: "text", name: "bpchar", collated: true, width: 2, nullable: true },
      patience: { kind: "other", name: "interval", compares: "order", nullable: true, default: { value: "1 day" } },
      host: { kind: "other", name: "inet", compares: "equality", nullable: true },
      words: { kind: "other", name: "tsvector", nullable: true, generated: true },
    },
    relations: {
      users: { table: "users", on: { id: "id" }, one: true },
    },
  },
  rating: {
    key: ["user_id", "delivery_id"],
    columns: {
      user_id: { kind: "int", name: "int8" },
      delivery_id: { kind: "int", name: "int4" },
    },
    relations: {
      user: { table: "users", on: { id: "user_id" }, one: true },
      delivery: { table: "delivery", on: { id: "delivery_id" }, one: true },
    },
  },
  "sales.box": {
    key: ["tenant_id", "id"],
    columns: {
      tenant_id: { kind: "uuid", name: "uuid" },
      id: { kind: "int", name: "int4" },
    },
    relations: {
      items: { table: "sales.item", on: { box_id: "id", tenant_id: "tenant_id" } },
    },
  },
  "sales.item": {
    key: ["tenant_id", "id"],
    columns: {
      tenant_id: { kind: "uuid", name: "uuid" },
      id: { kind: "int", name: "int4" },
      box_id: { kind: "int", name: "int4", nullable: true },
    },
    relations: {
      box: { table: "sales.box", on: { id: "box_id", tenant_id: "tenant_id" }, one: true },
    },
  },
  users: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8", serial: true, default: true },
      name: { kind: "text", name: "varchar", collated: true, default: { value: "it's me" } },
      mood: { kind: "enum", name: "mood", labels: ["sad", "so \"so\"", "glad"], default: { value: "glad" } },
      boss_id: { kind: "int", name: "int8", nullable: true },
      balance: { kind: "numeric", name: "numeric", default: { value: "-1.50" } },
      large: { kind: "int", name: "int8", default: { value: "9007199254740993" } },
      joined: { kind: "timestamp", name: "timestamptz", default: true },
      slogan: { kind: "text", name: "text", collated: true, nullable: true, default: true },
      tags: { kind: "array", name: "_mood", elem: { kind: "enum", name: "mood", labels: ["sad", "so \"so\"", "glad"] }, default: { value: [] } },
      settings: { kind: "json", name: "jsonb", default: { value: {"dark": true} } },
      admin: { kind: "bool", name: "bool", default: { value: false } },
    },
    relations: {
      deliveries: { table: "delivery", on: { user_id: "id" } },
      deliveries_by_courier: { table: "delivery", on: { courierId: "id" } },
      deliveries_by_signer: { table: "delivery", on: { signer: "id" } },
      profile: { table: "profile", on: { id: "id" }, one: true },
      ratings: { table: "rating", on: { user_id: "id" } },
      boss: { table: "users", on: { id: "boss_id" }, one: true },
      users_by_boss: { table: "users", on: { boss_id: "id" } },
      deliveries_via_rating: { table: "delivery", on: { id: "delivery_id" }, via: { table: "rating", on: { user_id: "id" } } },
    },
  },
});
