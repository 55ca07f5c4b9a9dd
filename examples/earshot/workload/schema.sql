-- Earshot, a podcast app. Keys are text. A few shows have most of the followers, and network 0 has a third of the shows.

CREATE TABLE listener (id text PRIMARY KEY, name text NOT NULL, bio text NOT NULL, household_id text NOT NULL);
-- A household pays for a network, and all its listeners then hear that network's premium episodes.
CREATE TABLE pass (household_id text, network_id text, PRIMARY KEY (household_id, network_id));

CREATE TABLE show (
  id text PRIMARY KEY, network_id text NOT NULL, host_id text NOT NULL, title text NOT NULL, about text NOT NULL,
  topics text[] NOT NULL, score integer NOT NULL, listening_now integer NOT NULL DEFAULT 0
);
-- About 1 KB a row.
CREATE TABLE episode (
  id text PRIMARY KEY, show_id text NOT NULL, network_id text NOT NULL, title text NOT NULL, notes text NOT NULL,
  premium boolean NOT NULL, seconds integer NOT NULL, plays bigint NOT NULL DEFAULT 0, published_at timestamptz NOT NULL
);
CREATE TABLE follow   (listener_id text, show_id text, muted boolean NOT NULL DEFAULT false, PRIMARY KEY (listener_id, show_id));
CREATE TABLE progress (listener_id text, episode_id text, position integer NOT NULL, finished boolean NOT NULL DEFAULT false,
                       heard_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (listener_id, episode_id));
CREATE TABLE comment  (id uuid PRIMARY KEY, episode_id text NOT NULL, author_id text NOT NULL, body text NOT NULL,
                       hidden boolean NOT NULL DEFAULT false, posted_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE block    (listener_id text, blocked_id text, PRIMARY KEY (listener_id, blocked_id));

-- The rest only makes data and traffic. Things are numbered from 0, and a number gives a thing's key and its owners.

CREATE FUNCTION listeners() RETURNS bigint IMMUTABLE RETURN greatest(400, 20000 * :scale)::bigint;
CREATE FUNCTION shows()     RETURNS bigint IMMUTABLE RETURN listeners() / 10;
CREATE FUNCTION episodes()  RETURNS bigint IMMUTABLE RETURN shows() * 40;

CREATE FUNCTION toss(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 512 + salt) & 1099511627775)::float8 / 1099511627776;
CREATE FUNCTION tag(kind text, n bigint) RETURNS text IMMUTABLE RETURN kind || '_' || left(md5(kind || n::text), 16);

CREATE FUNCTION popular(r float8) RETURNS bigint IMMUTABLE RETURN floor(shows() * r ^ 4);
CREATE FUNCTION followed(listener bigint, k bigint) RETURNS bigint IMMUTABLE RETURN popular(toss(listener * 64 + k, 1));
CREATE FUNCTION network_of(show bigint) RETURNS bigint IMMUTABLE RETURN CASE WHEN show % 3 = 0 THEN 0 ELSE 1 + show % 40 END;
-- Episodes are dealt to the shows in turn, the newest first.
CREATE FUNCTION recent(show bigint, r float8) RETURNS bigint IMMUTABLE RETURN show + shows() * floor(40 * r ^ 4)::bigint;
CREATE FUNCTION aired(episode bigint) RETURNS timestamptz IMMUTABLE RETURN to_timestamp(1767225600 - floor((episode / shows() + toss(episode, 2)) * 604800));

CREATE FUNCTION topic(r float8) RETURNS text IMMUTABLE
  RETURN ('{news,crime,comedy,history,science,money,sport,music,health,film,travel,food,games,books,space,politics,
            design,family,nature,language,startup,ocean,chess,cycling,opera,myth,garden,weather,law,maps}'::text[])[1 + floor(30 * r ^ 1.5)];
CREATE FUNCTION chatter(n bigint, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(topic(toss(n * 32 + k, 3)), ' ' ORDER BY k) FROM generate_series(1, words) k);
