-- Murmurwell, a microblogging server: about 13 million rows at scale 1.

CREATE SEQUENCE new_id START 10000000000;

-- A post's id is its time in milliseconds, followed by 16 bits of a sequence.
CREATE FUNCTION timestamp_id() RETURNS bigint
  RETURN ((extract(epoch FROM clock_timestamp()) * 1000)::bigint << 16) + nextval('new_id') % 65536;

CREATE TABLE accounts (
  id           bigint PRIMARY KEY,
  username     varchar NOT NULL,
  domain       varchar, -- NULL for a local account
  display_name varchar NOT NULL DEFAULT '',
  note         text NOT NULL DEFAULT '',
  fields       jsonb,
  locked       boolean NOT NULL DEFAULT false,
  silenced_at  timestamptz,
  suspended_at timestamptz,
  updated_at   timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE account_stats (
  id              bigint PRIMARY KEY,
  account_id      bigint NOT NULL,
  statuses_count  bigint NOT NULL DEFAULT 0,
  followers_count bigint NOT NULL DEFAULT 0,
  last_status_at  timestamptz
);

CREATE TABLE user_roles (
  id             bigint PRIMARY KEY,
  name           varchar NOT NULL,
  manage_reports boolean NOT NULL DEFAULT false
);

CREATE TABLE users (
  id         bigint PRIMARY KEY,
  account_id bigint NOT NULL,
  role_id    bigint,
  email      varchar NOT NULL,
  locale     varchar
);

CREATE TABLE follows (
  id                bigint PRIMARY KEY DEFAULT nextval('new_id'),
  account_id        bigint NOT NULL,
  target_account_id bigint NOT NULL,
  show_reblogs      boolean NOT NULL DEFAULT true,
  created_at        timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE blocks (
  id                bigint PRIMARY KEY DEFAULT nextval('new_id'),
  account_id        bigint NOT NULL,
  target_account_id bigint NOT NULL
);

CREATE TABLE mutes (
  id                bigint PRIMARY KEY DEFAULT nextval('new_id'),
  account_id        bigint NOT NULL,
  target_account_id bigint NOT NULL
);

CREATE TABLE lists (
  id         bigint PRIMARY KEY,
  account_id bigint NOT NULL,
  title      varchar NOT NULL
);

CREATE TABLE list_accounts (
  id         bigint PRIMARY KEY,
  list_id    bigint NOT NULL,
  account_id bigint NOT NULL
);

CREATE TABLE statuses (
  id             bigint PRIMARY KEY DEFAULT timestamp_id(),
  account_id     bigint NOT NULL,
  in_reply_to_id bigint,
  reblog_of_id   bigint,
  visibility     integer NOT NULL DEFAULT 0, -- 0 public, 1 unlisted, 2 followers, 3 mentioned people
  local          boolean NOT NULL,
  language       varchar,
  text           text NOT NULL DEFAULT '',
  created_at     timestamptz NOT NULL DEFAULT now(),
  edited_at      timestamptz,
  deleted_at     timestamptz
);

CREATE TABLE status_stats (
  id               bigint PRIMARY KEY DEFAULT nextval('new_id'),
  status_id        bigint NOT NULL,
  replies_count    bigint NOT NULL DEFAULT 0,
  reblogs_count    bigint NOT NULL DEFAULT 0,
  favourites_count bigint NOT NULL DEFAULT 0
);

CREATE TABLE status_trends (
  id        bigint PRIMARY KEY,
  status_id bigint NOT NULL,
  score     float8 NOT NULL,
  allowed   boolean NOT NULL
);

CREATE TABLE media_attachments (
  id          bigint PRIMARY KEY DEFAULT nextval('new_id'),
  status_id   bigint,
  account_id  bigint NOT NULL,
  file_name   varchar NOT NULL,
  description text
);

CREATE TABLE mentions (
  id         bigint PRIMARY KEY DEFAULT nextval('new_id'),
  status_id  bigint NOT NULL,
  account_id bigint NOT NULL
);

CREATE TABLE tags (
  id        bigint PRIMARY KEY,
  name      varchar NOT NULL,
  trendable boolean,
  max_score float8
);

CREATE TABLE statuses_tags (
  tag_id    bigint,
  status_id bigint,
  PRIMARY KEY (tag_id, status_id)
);

CREATE TABLE favourites (
  id         bigint PRIMARY KEY DEFAULT nextval('new_id'),
  account_id bigint NOT NULL,
  status_id  bigint NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE bookmarks (
  account_id bigint,
  status_id  bigint,
  created_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (account_id, status_id)
);

CREATE TABLE polls (
  id          bigint PRIMARY KEY,
  status_id   bigint NOT NULL,
  options     jsonb NOT NULL,
  votes_count bigint NOT NULL DEFAULT 0
);

CREATE TABLE poll_votes (
  id         bigint PRIMARY KEY DEFAULT nextval('new_id'),
  poll_id    bigint NOT NULL,
  account_id bigint NOT NULL,
  choice     integer NOT NULL
);

CREATE TABLE notifications (
  id              bigint PRIMARY KEY DEFAULT nextval('new_id'),
  account_id      bigint NOT NULL,
  from_account_id bigint NOT NULL,
  type            varchar NOT NULL,
  activity_type   varchar NOT NULL, -- Favourite, Status or Follow
  activity_id     bigint NOT NULL,
  created_at      timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE markers (
  account_id   bigint,
  timeline     varchar,
  last_read_id bigint NOT NULL DEFAULT 0,
  updated_at   timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (account_id, timeline)
);

CREATE TABLE announcements (
  id           bigint PRIMARY KEY,
  text         text NOT NULL,
  published    boolean NOT NULL,
  published_at timestamptz
);

CREATE TABLE reports (
  id                bigint PRIMARY KEY,
  account_id        bigint NOT NULL,
  target_account_id bigint NOT NULL,
  comment           text NOT NULL DEFAULT '',
  action_taken_at   timestamptz,
  created_at        timestamptz NOT NULL DEFAULT now(),
  queue             varchar NOT NULL DEFAULT 'other' -- spam or other; a moderator's token lists the queues that they work on
);

-- What follows only makes data and traffic.

CREATE FUNCTION n_accounts() RETURNS bigint IMMUTABLE RETURN 100 * greatest(5, 1000 * :scale)::bigint;
CREATE FUNCTION n_locals()   RETURNS bigint IMMUTABLE RETURN n_accounts() * 2 / 5;
CREATE FUNCTION n_statuses() RETURNS bigint IMMUTABLE RETURN n_accounts() * 30;
CREATE FUNCTION n_tags()     RETURNS bigint IMMUTABLE RETURN n_accounts() / 5;

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;

-- Two accounts in five are local. The lowest ids are the most followed, and post the most.
CREATE FUNCTION is_local(account bigint) RETURNS boolean IMMUTABLE RETURN account % 5 IN (1, 2);
CREATE FUNCTION local_at(k bigint) RETURNS bigint IMMUTABLE RETURN k % n_locals() / 2 * 5 + 1 + k % 2;
CREATE FUNCTION popular(r float8) RETURNS bigint IMMUTABLE RETURN 1 + floor(n_accounts() * r * r * r);
CREATE FUNCTION poster(r float8) RETURNS bigint IMMUTABLE RETURN 1 + floor(n_accounts() * r * r);
CREATE FUNCTION followee(account bigint, k int) RETURNS bigint IMMUTABLE RETURN popular(draw(account * 2048 + k, 1));
CREATE FUNCTION some_tag(r float8) RETURNS bigint IMMUTABLE RETURN 1 + floor(n_tags() * r * r * r * r);

-- Seeded posts are numbered through 2025. Of every 20, 11 are original, 6 are replies and 3 are boosts.
-- Every 1,000th went viral, and every 100th has a poll.
CREATE FUNCTION millis(n bigint) RETURNS bigint IMMUTABLE
  RETURN 1767225600000 - (n_statuses() + 1 - n) * 31536000000 / n_statuses();
CREATE FUNCTION sid(n bigint) RETURNS bigint IMMUTABLE RETURN (millis(n) << 16) + n % 65536;
CREATE FUNCTION time_of(n bigint) RETURNS timestamptz IMMUTABLE RETURN to_timestamp(millis(n) / 1000.0::float8);
CREATE FUNCTION author_of(n bigint) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN n = n_statuses() THEN 1 ELSE poster(draw(n, 2)) END;
CREATE FUNCTION parent_of(n bigint) RETURNS bigint IMMUTABLE
  RETURN greatest(1, CASE WHEN draw(n, 3) < 0.15 THEN n - n % 1000
                          ELSE n - n % 20 - 20 * floor(100 * draw(n, 4) * draw(n, 4))::bigint + n / 20 % 11 END);
CREATE FUNCTION favourites_of(n bigint) RETURNS int IMMUTABLE
  RETURN CASE WHEN n % 20 > 16 THEN 0
              ELSE least(n_locals() / 2, floor(CASE WHEN n % 1000 = 0 THEN 80 ELSE 0.75 END / power(1 - draw(n, 5), 0.5))
                                         - CASE WHEN draw(n, 6) < 0.2 AND draw(n, 5) > 0.5 THEN 1 ELSE 0 END) END;
CREATE FUNCTION fan_of(n bigint, k int) RETURNS bigint IMMUTABLE
  RETURN local_at(floor(n_locals() * draw(n, 7))::bigint + k);

-- The seeded posts that people open: mostly recent, and one time in ten a trending one.
CREATE FUNCTION read_post(r float8, s float8) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN s < 0.1 THEN n_statuses() - 1000 * floor(14 * r * r)::bigint
              ELSE n_statuses() - 20 * (1 + floor(n_statuses() / 400 * r * r * r)::bigint) + floor(11 * s)::bigint END;

-- The post that someone reacts to: one of those, or one of an account's latest three.
CREATE FUNCTION lively_post(r float8, account bigint) RETURNS bigint
  RETURN CASE WHEN r < 0.3 THEN sid(read_post(random(), random()))
              ELSE (SELECT coalesce(reblog_of_id, id) FROM statuses WHERE account_id = account AND deleted_at IS NULL AND visibility < 2
                    ORDER BY id DESC OFFSET floor(3 * random()) LIMIT 1) END;

CREATE FUNCTION word(r float8) RETURNS text IMMUTABLE
  RETURN ('{the,a,is,my,just,today,this,new,and,not,really,people,think,morning,cat,coffee,reading,garden,train,release,
            weather,photo,music,election,library,bicycle,thread,server,moss,birds,knitting,science,football,recipe,climate,
            podcast,sunset,keyboard,museum,poetry,linux,astronomy,sourdough,lighthouse,Straße,été,猫,🌱}'::text[])[1 + floor(48 * r * r)];
CREATE FUNCTION prose(n bigint, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(draw(n * 64 + k, salt)), ' ') FROM generate_series(1, words) k);
CREATE FUNCTION username_of(n bigint) RETURNS text IMMUTABLE RETURN word(sqrt(draw(n, 8))) || '_' || to_hex(n * 7919);
CREATE FUNCTION some_visibility(r float8) RETURNS int IMMUTABLE RETURN width_bucket(r, '{0.7,0.85,0.96}'::float8[]);
