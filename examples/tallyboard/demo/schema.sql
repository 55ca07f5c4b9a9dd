-- The workload's text is made to be measured. The demo's is made to be read.

-- Postgres inlines these, and splits each list once. It would not if one that calls format claimed to be immutable.
CREATE FUNCTION list(choices text) RETURNS text[] IMMUTABLE RETURN regexp_split_to_array(choices, '[|][ \n]*');
CREATE FUNCTION one_of(choices text, r float8) RETURNS text IMMUTABLE
  RETURN (list(choices))[1 + floor(r * cardinality(list(choices)))];
CREATE FUNCTION sentence(words text) RETURNS text IMMUTABLE RETURN upper(left(words, 1)) || substr(words, 2);

CREATE FUNCTION feature(r float8) RETURNS text IMMUTABLE RETURN one_of(
  'search|checkout|the date picker|CSV export|sign-in|the invoice preview|file upload|the activity feed|onboarding|
   the command menu|webhook delivery|the usage chart|calendar sync|the audit log|bulk edit|the weekly digest|
   autosave|the share dialog|single sign-on|the pricing page|draft recovery|PDF rendering|the settings page|
   push delivery|the import wizard|the team directory|tax calculation|the image cache|the rate limiter|the sidebar', r);

CREATE FUNCTION occasion(r float8) RETURNS text IMMUTABLE RETURN one_of(
  'on Safari|after a reconnect|for large workspaces|in dark mode|on slow networks|for guests|on small screens|
   across time zones|with two tabs open|after a plan change|for new accounts|under load|in right-to-left locales|
   on Android|behind a proxy|with a screen reader|at the end of the month|for archived teams', r);

CREATE FUNCTION title(n bigint, salt int) RETURNS text STABLE RETURN sentence(format(one_of(
    '%s times out %s|Speed up %s %s|%s shows stale data %s|Fix flicker in %s %s|%s loses focus %s|Test %s %s|
     %s fails silently %s|Retry %s %s|Add keyboard shortcuts to %s|Write an empty state for %s|Redesign %s|
     Explain errors in %s|Track latency of %s %s|Remove the old flag from %s|Crash in %s %s|Document %s|
     %s runs twice %s|Simplify %s %s|Translate %s|Plug a memory leak in %s',
    draw(n, salt)), feature(draw(n, salt + 1)), occasion(draw(n, salt + 2))));

CREATE FUNCTION remark(n bigint, salt int) RETURNS text STABLE RETURN format(one_of(
  'I can reproduce this %2$s|This looks related to %s|A customer hit this %2$s|The fix is up for review|
   I traced it to a race in %s|It only happens %2$s|The designs are ready|Staging looks fine now|
   We saw the same thing in %s last month|I added logging around %s',
  draw(n, salt)), feature(draw(n, salt + 1)), occasion(draw(n, salt + 2)));

CREATE FUNCTION sequel(n bigint, salt int) RETURNS text STABLE RETURN format(one_of(
  'so I will pick it up tomorrow.|but it needs a second pair of eyes.|and I have written a test for it.|
   so let us keep it in this release.|but I have not checked %s yet.|and support has been told.|
   so it may be worth splitting this in two.|but the numbers are still noisy.',
  draw(n, salt)), feature(draw(n, salt + 1)));

CREATE FUNCTION news(n bigint, salt int) RETURNS text STABLE RETURN format(one_of(
  'Release 4.%2$s is out, with a faster take on %1$s|Deploy %2$s is live in every region|
   %2$s customers tried %1$s in the last hour|Demo at four today of what is new in %1$s|
   Canary %2$s passed, and %1$s is rolling out', draw(n, salt)), feature(draw(n, salt + 1)), 12 + n % 87);

-- The salt tells which column the workload is filling.
CREATE OR REPLACE FUNCTION phrase(n bigint, salt int) RETURNS text STABLE RETURN CASE salt
  WHEN 100 THEN format('This quarter is about %s and %s', feature(draw(n, 100)), feature(draw(n, 101)))
  WHEN 120 THEN remark(n, salt)
  WHEN 130 THEN sequel(n, salt)
  WHEN 150 THEN remark(n, salt) || ', ' || sequel(n, salt + 3)
  WHEN 170 THEN news(n, salt)
  ELSE title(n, salt) END;

CREATE FUNCTION full_name(n bigint) RETURNS text IMMUTABLE RETURN one_of(
  'Amara|Bruno|Chloé|Dmitri|Elif|Farid|Greta|Hiro|Imani|Jonas|Kavya|Leila|Mateo|Nadia|Oskar|Priya|Quentin|Rosa|
   Sven|Tariq|Uma|Viktor|Wen|Ximena|Yusuf|Zoë|Anders|Beatriz|Callum|Dalia|Emeka|Freya', draw(n, 200)) || ' ' || one_of(
  'Abara|Berg|Castillo|Dubois|Eriksen|Fontaine|Gallo|Haddad|Ivanova|Jensen|Kaya|Lindqvist|Moreau|Novak|Okafor|Petrov|
   Quinn|Rahman|Silva|Tanaka|Ueda|Varga|Walsh|Xu|Yilmaz|Zhang|Almeida|Brandt|Costa|Diallo|Mehta|Park', draw(n, 201));

CREATE OR REPLACE FUNCTION past(r float8) RETURNS timestamptz STABLE RETURN now() - r * interval '9000 hours';

-- The people as whom the app signs in. The first three share their projects, and only the first is an admin.
CREATE VIEW demo_person (id, name) AS
VALUES (1, 'Ada Okafor'), (2, 'Ben Lindqvist'), (3, 'Carmen Silva'), (people() / 5, 'Dev Rahman');

-- A notification says who did what: wrote a comment, or else assigned the issue.
ALTER TABLE notification ADD actor_id bigint, ADD comment_id bigint;

-- Devices sync an attachment's row. Its file is the backend's, which in a real app would be an object store's.
CREATE TABLE attachment (
  id         bigint PRIMARY KEY,
  issue_id   bigint NOT NULL,
  author_id  bigint NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now(),
  file       uuid NOT NULL,
  name       text NOT NULL,
  type       text NOT NULL
);
CREATE INDEX ON attachment (issue_id);
CREATE TABLE stored_file (key uuid PRIMARY KEY, owner_id bigint NOT NULL, type text NOT NULL, contents bytea NOT NULL);
-- A file goes with the last attachment that has its key.
CREATE INDEX ON attachment (file);
CREATE FUNCTION drop_file() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$
BEGIN
  DELETE FROM stored_file WHERE key = OLD.file AND NOT EXISTS (SELECT FROM attachment WHERE file = OLD.file);
  RETURN NULL;
END $$;
CREATE TRIGGER drop_file AFTER DELETE ON attachment FOR EACH ROW EXECUTE FUNCTION drop_file();
