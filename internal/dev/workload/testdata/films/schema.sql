-- A small workload for the parts of the query language that the examples do not use.
CREATE TABLE film (
  id    int PRIMARY KEY,
  title text COLLATE "en-x-icu" NOT NULL,
  stars int,
  clubs int[] NOT NULL,
  tags  text[],
  info  jsonb,
  runs  interval NOT NULL DEFAULT '90 minutes',
  words tsvector DEFAULT 'a b',
  seen  timestamptz DEFAULT '2026-03-31 23:30Z'
);
CREATE TABLE actor (id int PRIMARY KEY, name text COLLATE "en-x-icu" NOT NULL);
CREATE TABLE role (film_id int, actor_id int, PRIMARY KEY (film_id, actor_id));
CREATE TABLE banner (id int PRIMARY KEY, n int NOT NULL);

CREATE FUNCTION title(n int) RETURNS text
RETURN (ARRAY['apple', 'Banana', 'Éclair', 'Zebra', 'Ёлка', '8½', 'straße', 'Ørsted', '(b)'])[1 + n % 9] || ' ' || n % 7;
