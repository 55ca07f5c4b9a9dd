-- Quillnest, a hosted wiki with many workspaces. Keys are random UUIDs, even on link tables, and deletion sets deleted_at.

CREATE TYPE permission AS ENUM ('read', 'read_write', 'admin');

CREATE TABLE workspace (id uuid PRIMARY KEY, name varchar(255) NOT NULL, preferences jsonb, deleted_at timestamptz);

CREATE TABLE account (
  id             uuid PRIMARY KEY,
  workspace_id   uuid NOT NULL,
  name           varchar(255) NOT NULL,
  email          varchar(255),
  role           varchar(16) NOT NULL,
  last_active_at timestamptz,
  deleted_at     timestamptz
);

CREATE TABLE user_group (id uuid PRIMARY KEY, workspace_id uuid NOT NULL, name varchar(255) NOT NULL, deleted_at timestamptz);
CREATE TABLE group_user (group_id uuid, user_id uuid, PRIMARY KEY (group_id, user_id));

CREATE TABLE collection (
  id           uuid PRIMARY KEY,
  workspace_id uuid NOT NULL,
  name         varchar(255) NOT NULL,
  permission   permission,    -- what every member of the workspace may do; NULL makes it private
  position     varchar(255),  -- a fractional index
  outline      jsonb,         -- the titles of its top documents, rewritten whole when one changes
  updated_at   timestamptz NOT NULL DEFAULT now(),
  deleted_at   timestamptz
);

CREATE TABLE document (
  id            uuid PRIMARY KEY,
  workspace_id  uuid NOT NULL,
  collection_id uuid,
  parent_id     uuid,
  slug          varchar(16) NOT NULL,
  title         varchar(255) NOT NULL,
  body          text NOT NULL,
  template      boolean NOT NULL DEFAULT false,
  created_by    uuid NOT NULL,
  updated_by    uuid NOT NULL,
  collaborators uuid[],
  revision      int NOT NULL DEFAULT 0,
  updated_at    timestamptz NOT NULL DEFAULT now(),
  published_at  timestamptz, -- NULL for a draft
  archived_at   timestamptz,
  deleted_at    timestamptz
);

-- A grant is of a collection or of a document. One on a document is copied to its children, with source_id set.
CREATE TABLE user_grant (
  id            uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  user_id       uuid NOT NULL,
  collection_id uuid,
  document_id   uuid,
  source_id     uuid,
  permission    permission NOT NULL
);

CREATE TABLE group_grant (
  id            uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  group_id      uuid NOT NULL,
  collection_id uuid,
  document_id   uuid,
  permission    permission NOT NULL,
  deleted_at    timestamptz
);

CREATE TABLE star (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  user_id     uuid NOT NULL,
  document_id uuid NOT NULL,
  created_at  timestamptz NOT NULL DEFAULT now()
);

-- A pin with no collection is on the workspace's home page.
CREATE TABLE pin (id uuid PRIMARY KEY, workspace_id uuid NOT NULL, collection_id uuid, document_id uuid NOT NULL, position varchar(255));

CREATE TABLE visit (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  user_id     uuid NOT NULL,
  document_id uuid NOT NULL,
  times       int NOT NULL DEFAULT 1,
  updated_at  timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE link (id uuid PRIMARY KEY, source_id uuid NOT NULL, target_id uuid NOT NULL);

CREATE TABLE comment (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  document_id uuid NOT NULL,
  parent_id   uuid,
  created_by  uuid NOT NULL,
  body        text NOT NULL,
  created_at  timestamptz NOT NULL DEFAULT now(),
  resolved_at timestamptz,
  deleted_at  timestamptz
);

CREATE TABLE notification (
  id          uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  user_id     uuid NOT NULL,
  actor_id    uuid,
  document_id uuid,
  created_at  timestamptz NOT NULL DEFAULT now(),
  viewed_at   timestamptz,
  archived_at timestamptz
);

-- The audit log, which also feeds a document's history.
CREATE TABLE event (
  id           uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  workspace_id uuid NOT NULL,
  actor_id     uuid,
  document_id  uuid,
  name         varchar(255) NOT NULL,
  ip           inet,
  created_at   timestamptz NOT NULL DEFAULT now()
);

-- What follows only makes data and traffic. It numbers things from 0, and turns a number into a key with key_of.

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;

-- Text follows Zipf's law over 27,000 words. The first 55 are real and the rest are made up.
CREATE FUNCTION syllable(n int) RETURNS text IMMUTABLE
  RETURN ('{an,ber,co,da,el,fi,gar,ho,in,jo,ke,lan,mi,nor,os,pe,ra,sel,ti,um,va,wil,ya,zu,ste,tro,cha,mon,li,ré}'::text[])[1 + n % 30];
CREATE FUNCTION coined(n int) RETURNS text IMMUTABLE RETURN syllable(n) || syllable(n / 30 + n) || syllable(n / 900 + n);
CREATE FUNCTION word(rank int) RETURNS text IMMUTABLE
  RETURN coalesce(('{the,of,and,to,a,in,is,for,we,that,with,on,this,are,be,as,each,should,from,team,when,how,
            process,notes,guide,plan,new,use,project,review,meeting,policy,design,customer,
            product,weekly,draft,goals,setup,access,onboarding,hiring,security,expenses,handbook,
            template,incident,research,benefits,checklist,retrospective,architecture,vacation,
            Übersicht,議事録}'::text[])[rank], coined(rank));
CREATE FUNCTION rank_at(r float8) RETURNS int IMMUTABLE RETURN floor(exp(r * 10.2))::int;
CREATE FUNCTION prose(n bigint, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(rank), ' ')
          FROM (SELECT rank_at(draw(n * 4096 + k, salt)) AS rank FROM generate_series(1, words) k OFFSET 0) w);
CREATE FUNCTION proper(n bigint, salt int) RETURNS text IMMUTABLE RETURN initcap(coined(floor(27000 * draw(n, salt))::int));

-- What someone types into a search box: a word that is not among the commonest, and one time in eight a misspelt one.
CREATE FUNCTION sought(n bigint) RETURNS text IMMUTABLE
  RETURN word(rank_at(0.3 + 0.7 * draw(n, 900))) || CASE WHEN draw(n, 901) < 0.125 THEN 'x' ELSE '' END;

CREATE FUNCTION key_of(kind text, n bigint) RETURNS uuid IMMUTABLE RETURN md5(kind || (n * 1000 + :seed)::text)::uuid;

-- The data comes in blocks of 20 users, one group, two collections and 200 documents. A workspace is a run of blocks,
-- and has the number of its first. The first quarter of the blocks is one workspace, the second is four, the third is
-- about 25, and in the last each block is a workspace of its own.
CREATE FUNCTION quarter() RETURNS int IMMUTABLE RETURN greatest(4, 624 * :scale)::int;
CREATE FUNCTION blocks() RETURNS int IMMUTABLE RETURN 4 * quarter();
CREATE FUNCTION span(block bigint) RETURNS int IMMUTABLE
  RETURN CASE block / quarter() WHEN 0 THEN quarter() WHEN 1 THEN (quarter() + 3) / 4 WHEN 2 THEN (quarter() + 24) / 25 ELSE 1 END;
CREATE FUNCTION home(block bigint) RETURNS bigint IMMUTABLE RETURN block - block % quarter() % span(block);
CREATE FUNCTION size_of(block bigint) RETURNS bigint IMMUTABLE RETURN least(span(block), (block / quarter() + 1) * quarter() - home(block));

-- One of the things, of which a block has per_block, in the same workspace as the block.
CREATE FUNCTION nearby(block bigint, per_block int, r float8) RETURNS bigint IMMUTABLE
  RETURN home(block) * per_block + floor(size_of(block) * per_block * r)::bigint;

-- Documents come in trees of ten: a root, three children and six grandchildren. Seven trees in ten are in their own
-- block's collections, and the others are mostly in the workspace's first few.
CREATE FUNCTION parent_of(doc bigint) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN doc % 10 > 3 THEN doc / 10 * 10 + doc % 10 / 2 - 1 WHEN doc % 10 > 0 THEN doc / 10 * 10 END;
CREATE FUNCTION collection_of(doc bigint) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN doc < 10 OR draw(doc / 10, 1) < 0.7 THEN doc / 100 ELSE nearby(doc / 200, 2, power(draw(doc / 10, 2), 4)) END;
CREATE FUNCTION is_open(collection bigint) RETURNS boolean IMMUTABLE
  RETURN collection % 2 = 0 AND (collection / 2 < home(collection / 2) + 3 OR draw(collection, 3) < 0.5);
CREATE FUNCTION author_of(doc bigint) RETURNS bigint IMMUTABLE RETURN doc / 200 * 20 + floor(19 * power(draw(doc, 4), 2))::bigint;

-- The last user of every second block is a guest, who sees only what is granted to them.
CREATE FUNCTION is_guest(u bigint) RETURNS boolean IMMUTABLE RETURN u % 40 = 39;

-- Users read their own block's documents and their workspace's popular ones, and edit the former.
CREATE FUNCTION own_doc(u bigint, r float8) RETURNS bigint IMMUTABLE RETURN u / 20 * 200 + floor(200 * power(r, 3))::bigint;
CREATE FUNCTION some_doc(u bigint, r float8) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN r < 0.6 THEN own_doc(u, r / 0.6) ELSE nearby(u / 20, 200, power((r - 0.6) / 0.4, 6)) END;
CREATE FUNCTION some_user(n bigint) RETURNS bigint IMMUTABLE RETURN n % (blocks() * 20);

CREATE FUNCTION ago(r float8) RETURNS timestamptz STABLE RETURN timestamptz '2026-01-01 00:00Z' - power(r, 2) * interval '26000 hours';
CREATE FUNCTION title_of(doc bigint) RETURNS text IMMUTABLE RETURN proper(doc, 5) || ' ' || prose(doc, 6, 3);
