-- Parleyhall, a team chat. Keys are random text of 26 characters, times are milliseconds, and there are no foreign keys.
-- "Not deleted" is delete_at = 0, and "no parent" is the empty string.

CREATE TYPE channel_kind AS ENUM ('private', 'open', 'direct');
CREATE FUNCTION millis() RETURNS bigint RETURN (extract(epoch FROM clock_timestamp()) * 1000)::bigint;

CREATE TABLE account (
  id         varchar(26) PRIMARY KEY,
  username   varchar(64) NOT NULL,
  first_name varchar(64) NOT NULL,
  last_name  varchar(64) NOT NULL,
  props      jsonb NOT NULL,
  update_at  bigint NOT NULL,
  delete_at  bigint NOT NULL
);

CREATE TABLE presence (
  user_id          varchar(26) PRIMARY KEY,
  status           varchar(32) NOT NULL,
  last_activity_at bigint NOT NULL
);

CREATE TABLE team (
  id           varchar(26) PRIMARY KEY,
  display_name varchar(64) NOT NULL,
  delete_at    bigint NOT NULL
);

CREATE TABLE team_member (
  team_id   varchar(26),
  user_id   varchar(26),
  guest     boolean NOT NULL,
  delete_at bigint NOT NULL,
  PRIMARY KEY (team_id, user_id)
);

CREATE TABLE channel (
  id           varchar(26) PRIMARY KEY,
  team_id      varchar(26) NOT NULL, -- empty for a direct channel
  kind         channel_kind NOT NULL,
  display_name varchar(64) NOT NULL,
  purpose      varchar(250) NOT NULL,
  last_post_at bigint NOT NULL,
  post_count   bigint NOT NULL,      -- less a member's seen_count, this is the number of unread posts
  create_at    bigint NOT NULL,
  delete_at    bigint NOT NULL
);

CREATE TABLE channel_member (
  channel_id     varchar(26),
  user_id        varchar(26),
  last_viewed_at bigint NOT NULL DEFAULT 0,
  seen_count     bigint NOT NULL DEFAULT 0,
  mention_count  bigint NOT NULL DEFAULT 0,
  notify_props   jsonb NOT NULL DEFAULT '{"push": "default", "email": "default", "desktop": "default", "unread": "all"}',
  PRIMARY KEY (channel_id, user_id)
);

CREATE TABLE post (
  id         varchar(26) PRIMARY KEY,
  channel_id varchar(26) NOT NULL,
  user_id    varchar(26) NOT NULL,
  root_id    varchar(26) NOT NULL DEFAULT '',
  message    varchar(65535) NOT NULL,
  create_at  bigint NOT NULL DEFAULT millis(),
  update_at  bigint NOT NULL DEFAULT millis(),
  delete_at  bigint NOT NULL DEFAULT 0,
  pinned     boolean NOT NULL DEFAULT false,
  props      jsonb NOT NULL DEFAULT '{}'
);

CREATE TABLE thread (
  post_id       varchar(26) PRIMARY KEY,
  channel_id    varchar(26) NOT NULL,
  reply_count   bigint NOT NULL,
  last_reply_at bigint NOT NULL
);

CREATE TABLE thread_member (
  post_id        varchar(26),
  user_id        varchar(26),
  following      boolean NOT NULL DEFAULT true,
  last_viewed_at bigint NOT NULL DEFAULT millis(),
  PRIMARY KEY (post_id, user_id)
);

CREATE TABLE reaction (
  post_id    varchar(26),
  user_id    varchar(26),
  emoji      varchar(64),
  channel_id varchar(26) NOT NULL,
  delete_at  bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (post_id, user_id, emoji)
);

CREATE TABLE attachment (
  id         varchar(26) PRIMARY KEY,
  post_id    varchar(26) NOT NULL,
  channel_id varchar(26) NOT NULL,
  name       varchar(256) NOT NULL,
  size       bigint NOT NULL,
  create_at  bigint NOT NULL,
  delete_at  bigint NOT NULL
);

-- Settings of every kind. A saved post is a row with the category 'saved_post', whose name is the post's id.
CREATE TABLE preference (
  user_id  varchar(26),
  category varchar(32),
  name     varchar(32),
  value    text NOT NULL,
  PRIMARY KEY (user_id, category, name)
);

CREATE TABLE draft (
  user_id    varchar(26),
  channel_id varchar(26),
  root_id    varchar(26),
  message    varchar(65535) NOT NULL,
  PRIMARY KEY (user_id, channel_id, root_id)
);

-- What follows only makes data and traffic. It numbers things from 0, and turns a number into a key with key_of.

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;

-- Text follows Zipf's law over 27,000 words. The first 71 are real and the rest are made up.
CREATE FUNCTION syllable(n int) RETURNS text IMMUTABLE
  RETURN ('{an,ber,co,da,el,fi,gar,ho,in,jo,ke,lan,mi,nor,os,pe,ra,sel,ti,um,va,wil,ya,zu,ste,tro,cha,mon,li,ré}'::text[])[1 + n % 30];
CREATE FUNCTION coined(n int) RETURNS text IMMUTABLE RETURN syllable(n) || syllable(n / 30 + n) || syllable(n / 900 + n);
CREATE FUNCTION word(rank int) RETURNS text IMMUTABLE
  RETURN coalesce(('{the,to,i,is,it,we,a,you,that,for,on,this,can,in,have,thanks,will,not,just,be,ok,yes,do,
            with,what,today,meeting,please,think,know,tomorrow,build,review,release,lunch,call,
            link,team,customer,deploy,looks,good,question,update,issue,morning,working,server,
            merge,ticket,friday,branch,agenda,staging,budget,invoice,demo,rollback,outage,holiday,
            contract,dashboard,interview,latency,roadmap,password,printer,migration,offsite,Grüße,了解}'::text[])[rank], coined(rank));
CREATE FUNCTION rank_at(r float8) RETURNS int IMMUTABLE RETURN floor(exp(r * 10.2))::int;
CREATE FUNCTION prose(n bigint, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(rank), ' ')
          FROM (SELECT rank_at(draw(n * 4096 + k, salt)) AS rank FROM generate_series(1, words) k OFFSET 0) w);
CREATE FUNCTION proper(n bigint, salt int) RETURNS text IMMUTABLE RETURN initcap(coined(floor(27000 * draw(n, salt))::int));

-- What someone types into a search box: a word that is not among the commonest, and one time in eight a misspelt one.
CREATE FUNCTION sought(n bigint) RETURNS text IMMUTABLE
  RETURN word(rank_at(0.3 + 0.7 * draw(n, 900))) || CASE WHEN draw(n, 901) < 0.125 THEN 'x' ELSE '' END;

CREATE FUNCTION key_of(kind text, n bigint) RETURNS text IMMUTABLE RETURN left(md5(kind || (n * 1000 + :seed)::text), 26);
CREATE FUNCTION new_key() RETURNS text RETURN left(md5(gen_random_uuid()::text), 26);

CREATE FUNCTION users() RETURNS bigint IMMUTABLE RETURN 200 * greatest(2, 200 * :scale)::bigint;
CREATE FUNCTION named() RETURNS bigint IMMUTABLE RETURN users() / 2; -- channels with a name; direct ones come after them
CREATE FUNCTION posts() RETURNS bigint IMMUTABLE RETURN users() * 48;

-- Each of ten teams owns a stretch of the users and of the named channels. These are the borders, in per cent.
CREATE FUNCTION cuts() RETURNS int[] IMMUTABLE RETURN '{0,40,60,72,80,86,91,95,97,99,100}'::int[];
CREATE FUNCTION team_of(n bigint, total bigint) RETURNS int IMMUTABLE RETURN width_bucket((n * 100 / total)::int, cuts());
CREATE FUNCTION in_team(team int, total bigint, r float8) RETURNS bigint IMMUTABLE
  RETURN total / 100 * (cuts())[team] + floor(r * (total / 100 * ((cuts())[team + 1] - (cuts())[team])))::bigint;
CREATE FUNCTION colleague(u bigint, r float8) RETURNS bigint IMMUTABLE RETURN in_team(team_of(u, users()), users(), r);

-- A user is in the team's first channel, the lobby, and in 5 to 60 others, of which the low numbers are the popular ones.
CREATE FUNCTION lobby(team int) RETURNS bigint IMMUTABLE RETURN in_team(team, named(), 0);
CREATE FUNCTION joined(u bigint) RETURNS int IMMUTABLE RETURN 5 + floor(56 * power(draw(u, 1), 3));
CREATE FUNCTION joined_channel(u bigint, k int) RETURNS bigint IMMUTABLE
  RETURN in_team(team_of(u, users()), named(), power(draw(u * 64 + k, 2), 2.5));

-- Each user began three direct channels, with the users 1, 4 and 9 places further on.
CREATE FUNCTION direct_channel(u bigint, k int) RETURNS bigint IMMUTABLE RETURN named() + u * 3 + k;
CREATE FUNCTION direct_peer(u bigint, k int) RETURNS bigint IMMUTABLE RETURN (u + (k + 1) * (k + 1)) % users();

-- Where a user reads and writes: two times in five in a direct channel, and otherwise mostly in a few favourites.
CREATE FUNCTION usual_channel(u bigint, r float8) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN r < 0.2 THEN direct_channel(u, floor(r * 15)::int)
              WHEN r < 0.4 THEN direct_channel((u + users() - (floor(r * 15 - 2) ^ 2)::int) % users(), floor(r * 15 - 3)::int)
              ELSE joined_channel(u, floor(joined(u) * power((r - 0.4) / 0.6, 2))::int) END;

-- A few users write much. The multiplier spreads them over the teams.
CREATE FUNCTION talker(r float8) RETURNS bigint IMMUTABLE RETURN floor(users() * power(r, 1.7))::bigint * 7919 % users();
CREATE FUNCTION some_emoji(r float8) RETURNS text IMMUTABLE
  RETURN ('{+1,check,eyes,tada,heart,smile,pray,fire}'::text[])[1 + floor(8 * power(r, 2))];

-- The seeded posts cover the year 2025.
CREATE FUNCTION posted_at(n bigint) RETURNS bigint IMMUTABLE RETURN 1735689600000 + n * (31536000000 / posts());

-- One of the ten latest posts in a channel that the user reads.
CREATE FUNCTION recent_post(u bigint, r float8, back int) RETURNS post STABLE
  RETURN (SELECT p FROM post p WHERE channel_id = key_of('c', usual_channel(u, r)) AND delete_at = 0 AND root_id = ''
          ORDER BY create_at DESC OFFSET back % 10 LIMIT 1);
