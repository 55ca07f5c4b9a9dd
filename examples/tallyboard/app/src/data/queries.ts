/**
 * Every query that the app opens. Nodes refuse all others, and so does the compiler.
 * After a change here or in rules.ts, run `npm run declare`.
 */
import { claim, col, defineQueries, type Answer, type Params } from "@levada/client";
import { count } from "@levada/client/aggregates";
import { month } from "@levada/client/expressions";
import { schema } from "./schema.ts";

const me = claim("sub");

/** What the filter bar can ask for. A filter that is left out does not apply. */
export interface IssueFilters {
  id?: bigint;
  words?: string;
  statuses?: number[];
  priorities?: number[];
  labels?: bigint[];
  assignees?: bigint[];
  assigneesOrNobody?: bigint[];
}

export const queries = defineQueries(schema, (q) => {
  // Issues, with all that a card or a row shows of one.
  const shown = (issues: typeof q.issue) =>
    issues
      .related("project")
      .related("assignee")
      .related("labels", (labels) => labels.related("label"));

  const matching = (p: Params<IssueFilters>) =>
    q.issue
      .whereGiven("id", "=", p.id)
      .whereGiven("title", "search", p.words)
      .whereGiven("status", "in", p.statuses.max(20))
      .whereGiven("priority", "in", p.priorities.max(20))
      .whereGiven(p.labels.max(100), (c, labels) => c.exists("labels", (rows) => rows.where("label_id", "in", labels)))
      .whereGiven("assignee_id", "in", p.assignees.max(100))
      .whereGiven(p.assigneesOrNobody.max(100), (c, people) =>
        c.or(c.test("assignee_id", "in", people), c.test("assignee_id", "is", null)),
      );
  const filtered = (p: Params<IssueFilters>) => shown(matching(p));

  const open = (issues: typeof q.issue) => issues.where("status", "<", 3);

  const inbox = q.notification.where("person_id", "=", me).orderBy("created_at", "desc").whereExists("issue");

  return {
    header: q.project.where("id", "=", 1).one(),
    myProjects: q.member.where("person_id", "=", me).related("project"),
    unreadCount: count(inbox.where("read", "=", false)),
    unread: inbox.where("read", "=", false).limit(100),
    inbox: inbox
      .related("issue", (issue) => issue.related("project"))
      .related("actor")
      .related("comment")
      .paged(30),

    person: (p: Params<{ id: bigint }>) => q.person.where("id", "=", p.id).one(),
    people: (p: Params<{ ids: bigint[] }>) => q.person.where("id", "in", p.ids.max(100)),
    members: (p: Params<{ project: bigint; name: string }>) =>
      q.person
        .whereExists("memberships", (memberships) => memberships.where("project_id", "=", p.project))
        .where("name", "search", p.name)
        .limit(20),

    project: (p: Params<{ id: bigint }>) =>
      q.project
        .where("id", "=", p.id)
        .related("milestones", (milestones) => milestones.orderBy("due_at"))
        .one(),
    labels: (p: Params<{ project: bigint }>) => q.label.where("project_id", "=", p.project).orderBy("name"),
    activity: (p: Params<{ project: bigint }>) =>
      q.comment
        .where("project_id", "=", p.project)
        .orderBy("created_at", "desc")
        .related("author")
        .related("issue")
        .paged(40),

    /** A project's list, or with a status one column of its board. */
    projectIssues: (p: Params<IssueFilters & { project: bigint; status?: number; pageSize?: number }>) =>
      filtered(p)
        .where("project_id", "=", p.project)
        .whereGiven("status", "=", p.status)
        .orderBy("updated_at", "desc")
        .paged(p.pageSize.max(50)),
    /** How many issues each column of a board has, however few of them it shows. */
    boardCounts: (p: Params<IssueFilters & { project: bigint }>) =>
      count(matching(p).where("project_id", "=", p.project), { by: ["status"] }),
    assigned: (p: Params<IssueFilters>) =>
      filtered(p).where("assignee_id", "=", me).orderBy("updated_at", "desc").paged(50),
    created: (p: Params<IssueFilters>) =>
      filtered(p).where("creator_id", "=", me).orderBy("created_at", "desc").paged(50),
    watching: (p: Params<IssueFilters>) =>
      filtered(p)
        .whereExists("watchers", (watchers) => watchers.where("person_id", "=", me))
        .orderBy("updated_at", "desc")
        .paged(50),

    busiestMembers: (p: Params<{ project: bigint }>) =>
      q.member
        .where("project_id", "=", p.project)
        .related("person")
        .related("assigned", (issues) => count(open(issues)), "open")
        .having("open", ">", 0)
        .orderBy("open", "desc")
        .limit(8),
    mostDiscussed: (p: Params<{ project: bigint }>) =>
      open(q.issue)
        .where("project_id", "=", p.project)
        .related("comments", (comments) => count(comments), "commentCount")
        .having("commentCount", ">", 0)
        .orderBy("commentCount", "desc")
        .limit(8),
    busiestMonths: (p: Params<{ project: bigint; zone: string }>) =>
      count(q.issue.where("project_id", "=", p.project).compute("month", month(col("created_at"), p.zone)), {
        by: ["month"],
      })
        .orderBy("count", "desc")
        .limit(8),
    unanswered: (p: Params<{ project: bigint }>) =>
      open(q.issue)
        .where("project_id", "=", p.project)
        .where((c) => c.not(c.exists("comments")))
        .orderBy("created_at", "desc")
        .limit(8),

    issue: (p: Params<{ id: bigint }>) => shown(q.issue).where("id", "=", p.id).related("creator").one(),
    watchers: (p: Params<{ issue: bigint }>) => q.watcher.where("issue_id", "=", p.issue).related("person"),
    attachments: (p: Params<{ issue: bigint }>) => q.attachment.where("issue_id", "=", p.issue).orderBy("created_at"),
    comments: (p: Params<{ issue: bigint }>) =>
      q.comment.where("issue_id", "=", p.issue).orderBy("created_at", "desc").related("author").paged(30),
  };
});

export type ShownIssue = Answer<typeof queries.projectIssues>[number];
