-- Tollgarth: project tracking with dashboards. There are 60 firms at every scale, and the first has a sixth of everything.

CREATE TYPE status AS ENUM ('backlog', 'doing', 'review', 'done');

CREATE TABLE seat (firm_id int, person_id bigint, name text NOT NULL, admin boolean NOT NULL, PRIMARY KEY (firm_id, person_id));
CREATE TABLE project (id bigint PRIMARY KEY, firm_id int NOT NULL, name text NOT NULL, open boolean NOT NULL, active boolean NOT NULL);
CREATE TABLE member (project_id bigint, person_id bigint, PRIMARY KEY (project_id, person_id));
CREATE TABLE ban (project_id bigint, person_id bigint, PRIMARY KEY (project_id, person_id));
CREATE TABLE task (
  id bigint PRIMARY KEY, firm_id int NOT NULL, project_id bigint NOT NULL, owner_id bigint NOT NULL, status status NOT NULL,
  points int NOT NULL, title text NOT NULL, touched_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE entry (id bigint PRIMARY KEY, firm_id int NOT NULL, task_id bigint NOT NULL, kind int NOT NULL, minutes int NOT NULL);
CREATE TABLE post (id bigint PRIMARY KEY, firm_id int NOT NULL, project_id bigint NOT NULL, made_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE folder (id bigint PRIMARY KEY, firm_id int NOT NULL, team_id int NOT NULL);
CREATE TABLE file (id bigint PRIMARY KEY, firm_id int NOT NULL, folder_id bigint NOT NULL, bytes bigint NOT NULL);
CREATE TABLE expense (
  id bigint PRIMARY KEY, firm_id int NOT NULL, team_id int NOT NULL, person_id bigint NOT NULL, kind int NOT NULL,
  amount numeric(10, 2) NOT NULL
);

-- What follows only makes data and traffic. The ids of a firm's people, projects, tasks and folders are consecutive, from 0.

CREATE SEQUENCE new_id START 1000000000 CACHE 100;
CREATE FUNCTION people()   RETURNS bigint IMMUTABLE RETURN greatest(600, 40000 * :scale)::bigint;
CREATE FUNCTION projects() RETURNS bigint IMMUTABLE RETURN greatest(600, 4000 * :scale)::bigint;
CREATE FUNCTION tasks()    RETURNS bigint IMMUTABLE RETURN greatest(6000, 600000 * :scale)::bigint;
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;
CREATE FUNCTION firm_of(id bigint, total bigint) RETURNS int IMMUTABLE RETURN floor(power(61::float8, (id + 0.5::float8) / total))::int;
CREATE FUNCTION first_of(firm int, total bigint) RETURNS bigint IMMUTABLE RETURN ceil(total * ln(firm::float8) / ln(61::float8) - 0.5::float8)::bigint;
-- One of a firm's ids.
CREATE FUNCTION one_of(firm int, total bigint, r float8) RETURNS bigint IMMUTABLE
  RETURN first_of(firm, total) + floor(r * (first_of(firm + 1, total) - first_of(firm, total)))::bigint;
-- Each project has up to twelve members, who own its tasks.
CREATE FUNCTION member_of(project bigint, k int) RETURNS bigint IMMUTABLE
  RETURN one_of(firm_of(project, projects()), people(), draw(project * 12 + k, 1));
-- Team 0 of a firm is everybody.
CREATE FUNCTION team(firm int, r float8) RETURNS int IMMUTABLE RETURN firm * 100 + floor(24 * r * r)::int;
CREATE FUNCTION ago(days float8) RETURNS timestamptz STABLE RETURN to_timestamp(1767225600 - days * 86400);
