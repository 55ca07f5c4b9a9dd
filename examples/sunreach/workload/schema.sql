-- Sunreach: monitoring for fleets of solar sites. Organisation k has the sites from first_site(k) on, in numbers that follow Zipf's law.

CREATE TABLE tariff (zone int PRIMARY KEY, cents numeric(6, 2) NOT NULL);
CREATE TABLE org (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE crew (org_id int, person_id bigint, everywhere boolean NOT NULL, PRIMARY KEY (org_id, person_id));
CREATE TABLE permit (site_id bigint, person_id bigint, PRIMARY KEY (site_id, person_id));
CREATE TABLE site (id bigint PRIMARY KEY, org_id int NOT NULL, name text NOT NULL, plan jsonb NOT NULL);
CREATE TABLE inverter (
  id bigint PRIMARY KEY, org_id int NOT NULL, site_id bigint NOT NULL, serial text NOT NULL, settings jsonb NOT NULL,
  watts int NOT NULL, celsius float8 NOT NULL, heard_at timestamptz NOT NULL
);
CREATE TABLE reading (inverter_id bigint, slot int, watt_hours int NOT NULL, PRIMARY KEY (inverter_id, slot));
CREATE TABLE alarm (
  id bigint PRIMARY KEY, org_id int NOT NULL, site_id bigint NOT NULL, severity int NOT NULL, detail text NOT NULL,
  raised_at timestamptz NOT NULL DEFAULT now(), cleared_at timestamptz
);
CREATE TABLE note (
  id uuid PRIMARY KEY, org_id int NOT NULL, site_id bigint NOT NULL, author_id bigint NOT NULL, body text NOT NULL, made_at timestamptz NOT NULL DEFAULT now()
);

-- What follows only makes data and traffic. Site s has the inverters 8s to 8s + 7. Person p works where site p is.

CREATE SEQUENCE new_id START 1000000000 CACHE 100;
CREATE SEQUENCE next_slot START 30;
CREATE FUNCTION sites() RETURNS bigint IMMUTABLE RETURN greatest(400, 20000 * :scale)::bigint;
CREATE FUNCTION orgs() RETURNS int IMMUTABLE RETURN (sites() / 40)::int;
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;
CREATE FUNCTION first_site(org int) RETURNS bigint IMMUTABLE RETURN 1 + ceil(sites() * ln(org::float8) / ln(orgs() + 1.0::float8))::bigint;
CREATE FUNCTION org_of(site bigint) RETURNS int IMMUTABLE RETURN floor(power(orgs() + 1.0::float8, (site - 1)::float8 / sites()))::int;
CREATE FUNCTION site_in(org int, r float8) RETURNS bigint IMMUTABLE
  RETURN least(sites(), first_site(org) + floor((first_site(org + 1) - first_site(org)) * r)::bigint);
CREATE FUNCTION sees_all(person bigint) RETURNS boolean IMMUTABLE RETURN draw(person, 1) < 0.3;
-- The sites that a person looks at, and has permits for if those are needed.
CREATE FUNCTION round_of(person bigint) RETURNS SETOF bigint IMMUTABLE
BEGIN ATOMIC SELECT DISTINCT site_in(org_of(person), power(draw(person * 16 + k, 2), 2)) FROM generate_series(0, 11) k; END;
CREATE FUNCTION ago(days float8) RETURNS timestamptz STABLE RETURN to_timestamp(1767225600 - days * 86400);
