-- A workload that is odd in every way that the format allows; it is no model of an app.
CREATE TYPE "Mood" AS ENUM ('so;so', 'it''s :scale', 'fine');
CREATE DOMAIN day AS date;

CREATE TABLE "Order Line" (
  "Shop"     text,
  "order"    numeric(12, 2),
  "mood"     "Mood" NOT NULL DEFAULT 'fine',
  code       char(5) NOT NULL DEFAULT 'ab',
  weight     float4,
  due        day,
  tags       int[] NOT NULL DEFAULT '{1,2,3}',
  extra      jsonb,
  blob       bytea,
  essay      text,
  took       interval DEFAULT '1 day',
  host       inet DEFAULT '10.0.0.1',
  twice      numeric GENERATED ALWAYS AS ("order" * 2) STORED,
  PRIMARY KEY ("order", "Shop")
);

CREATE TABLE "select" (
  id     uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  "Shop" text NOT NULL,
  at     timestamp NOT NULL DEFAULT now(),
  words  text,
  search tsvector DEFAULT 'a b',
  took   interval DEFAULT '90 minutes',
  price  money DEFAULT 3
);

CREATE TABLE ledger (id int PRIMARY KEY, n bigint NOT NULL) PARTITION BY HASH (id);
CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 1);

CREATE TABLE unruled (id int PRIMARY KEY);
CREATE TABLE keyless (note text); /* never synced; /* nested; */ still a comment; */

CREATE FUNCTION shops() RETURNS int IMMUTABLE
BEGIN ATOMIC
  SELECT 'a;';
  SELECT CASE WHEN :scale > 0 THEN (10 * :scale)::int END;
END;

CREATE FUNCTION shop(n bigint) RETURNS text LANGUAGE plpgsql AS $body$
BEGIN
  RETURN E'Caf\'é; ' || n % shops() || $$:seed$$;
END
$body$
