-- Chalkmere: coursework for schools. District 1 has about a fifth of all courses, and the others follow Zipf's law.

CREATE TYPE seat AS ENUM ('pupil', 'teacher');

CREATE TABLE district (id int PRIMARY KEY, name text NOT NULL, notice text NOT NULL);
CREATE TABLE person (id bigint PRIMARY KEY, district_id int NOT NULL, name text NOT NULL, seen_at timestamptz NOT NULL);
CREATE TABLE guardian (adult_id bigint, pupil_id bigint, PRIMARY KEY (adult_id, pupil_id));
CREATE TABLE course (id bigint PRIMARY KEY, district_id int NOT NULL, title text NOT NULL, syllabus text NOT NULL);
CREATE TABLE enrolment (
  course_id bigint, person_id bigint, seat seat NOT NULL, active boolean NOT NULL DEFAULT true, synced_at timestamptz NOT NULL,
  PRIMARY KEY (course_id, person_id)
);
CREATE TABLE task (id bigint PRIMARY KEY, course_id bigint NOT NULL, title text NOT NULL, brief text NOT NULL, due_at timestamptz NOT NULL, draft boolean NOT NULL);
CREATE TABLE handin (
  id bigint PRIMARY KEY, task_id bigint NOT NULL, course_id bigint NOT NULL, pupil_id bigint NOT NULL, body text NOT NULL,
  late boolean NOT NULL DEFAULT false, changed_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE mark (
  handin_id bigint PRIMARY KEY, task_id bigint NOT NULL, course_id bigint NOT NULL, pupil_id bigint NOT NULL, score numeric(5, 2) NOT NULL,
  released boolean NOT NULL, marked_at timestamptz NOT NULL
);
CREATE TABLE post (id bigint PRIMARY KEY, course_id bigint NOT NULL, author_id bigint NOT NULL, body text NOT NULL, made_at timestamptz NOT NULL DEFAULT now());

-- What follows only makes data and traffic. A form is 24 pupils, their 24 guardians and two teachers, and takes six courses.

CREATE SEQUENCE new_id START 1000000000 CACHE 100;
CREATE FUNCTION forms() RETURNS bigint IMMUTABLE RETURN greatest(20, 1600 * :scale)::bigint;
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;
-- A rank from 1 to size, with a chance about in proportion to 1 / rank.
CREATE FUNCTION zipf(r float8, size bigint) RETURNS bigint IMMUTABLE RETURN floor(power((size + 1)::float8, r))::bigint;
CREATE FUNCTION district_of(form bigint) RETURNS int IMMUTABLE RETURN zipf(draw(form, 1), 40)::int;
-- Place 0 to 23 is a pupil, 24 to 47 the guardian of the pupil 24 places before, and 48 and 49 a teacher.
CREATE FUNCTION person_at(form bigint, place bigint) RETURNS bigint IMMUTABLE RETURN form * 50 + place;
CREATE FUNCTION course_at(form bigint, k bigint) RETURNS bigint IMMUTABLE RETURN form * 6 + k;
CREATE FUNCTION task_at(course bigint, k bigint) RETURNS bigint IMMUTABLE RETURN course * 8 + k;
CREATE FUNCTION handin_at(task bigint, place bigint) RETURNS bigint IMMUTABLE RETURN task * 24 + place;
CREATE FUNCTION busy_course(n bigint) RETURNS bigint IMMUTABLE RETURN course_at(zipf(sqrt(draw(n, 2)), forms()), n % 6);
CREATE FUNCTION prose(n bigint, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(('{the,essay,river,proof,école,angle,cell,war,poem,force,map,verb,graph,atom,king,ratio}'::text[])[zipf(draw(n * 64 + k, 3), 16)], ' ')
          FROM generate_series(1, words) k);
CREATE FUNCTION ago(days float8) RETURNS timestamptz STABLE RETURN to_timestamp(1767225600 - days * 86400);
