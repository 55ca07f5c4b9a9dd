import { claim, defineQueries, type Params } from "../src/index.ts";
import { schema } from "./tracker.ts";

interface Filters {
  project: bigint;
  statuses?: readonly number[];
  search?: string;
  sort?: "recent" | "assignee" | "assigneeDown" | "unassignedFirst" | "unassignedLast" | "name";
}

export const queries = defineQueries(schema, (q) => ({
  me: q.person.where("id", "=", claim("sub")).one(),
  commenters: (p: Params<{ issue: bigint }>) =>
    q.issue
      .where("id", "=", p.issue)
      .related("commenters", (people) => people.orderBy("name", "desc").limit(2))
      .one(),
  issues: (p: Params<Filters>) =>
    q.issue
      .where("project_id", "=", p.project)
      .whereGiven("status", "in", p.statuses.max(3))
      .whereGiven(p.search, (c, search) => c.or(c.test("title", "ilike", search), c.test("title", "=", search)))
      .orderByChoice(p.sort, {
        recent: [["updated_at", "desc"]],
        assignee: [["assignee_id", "asc"]],
        assigneeDown: [["assignee_id", "desc"]],
        unassignedFirst: [["assignee_id", "asc", "nulls first"]],
        unassignedLast: [["assignee_id", "desc", "nulls last"]],
        name: [["assignee.name", "desc"]],
      })
      .related("assignee")
      .paged(4),
}));
