-- The app of docs/phones.md, with every kind of value and of awkward name.
CREATE TABLE person (id int8 PRIMARY KEY, name text NOT NULL, salary int4 NOT NULL DEFAULT 0);
CREATE TABLE issue (
  id          bigserial PRIMARY KEY,
  project_id  int8 NOT NULL,
  title       text NOT NULL CHECK (title <> ''),
  status      int4 NOT NULL DEFAULT 0,
  assignee_id int8 REFERENCES person,
  created_at  timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE comment (id bigserial PRIMARY KEY, issue_id int8 NOT NULL REFERENCES issue, body text NOT NULL);
CREATE TABLE watcher (issue_id int8, person_id int8, PRIMARY KEY (issue_id, person_id));
CREATE TABLE call (args jsonb); -- of the mutator; it is not synced

CREATE TYPE mood AS ENUM ('in progress', 'null', 'values', '', 'HIGH', '$"\');
CREATE TYPE list AS ENUM ('a');
CREATE TABLE sample (
  id int8 PRIMARY KEY, amount numeric, ratio float8, done bool, words text, code uuid, mood mood, moods mood[], list list,
  at timestamptz, wall timestamp, day date, clock time, span interval, data bytea, doc json, tags jsonb, ids int8[],
  docs jsonb[], note text DEFAULT 'none', twice numeric GENERATED ALWAYS AS (amount * 2) STORED
);
CREATE TABLE "Order Line" (
  "2nd" int4 PRIMARY KEY, class text, "in" text, fun text, int int4, "toString" text, has text, user_id int4, "userId" int4,
  "größe" text, "名" text, "a $b ""c"" \d" text, "%" text, "is_open" bool, open bool, "temporaryId" int4
);

INSERT INTO person VALUES (1, 'Ada', 10), (2, 'Ben', 20);
INSERT INTO issue (project_id, title, assignee_id) VALUES (7, 'Fix the login', 2), (7, 'Write the manual', NULL);
INSERT INTO comment (issue_id, body) VALUES (1, 'On it');
INSERT INTO watcher VALUES (1, 1), (1, 2);
