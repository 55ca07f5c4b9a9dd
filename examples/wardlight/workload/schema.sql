-- Wardlight, a booking system for chains of clinics. Chain 1 has two fifths of the staff and the patients.

CREATE TYPE visit_state AS ENUM ('booked', 'arrived', 'done', 'cancelled');

CREATE TABLE chain  (id uuid PRIMARY KEY, name text NOT NULL, banner text NOT NULL);
CREATE TABLE clinic (id uuid PRIMARY KEY, chain_id uuid NOT NULL, name text NOT NULL);
CREATE TABLE staff  (id uuid PRIMARY KEY, chain_id uuid NOT NULL, name text NOT NULL, on_duty boolean NOT NULL DEFAULT true);

-- Staff reach a clinic through a team: each clinic has one, and each chain has one of all its staff, which covers on request.
CREATE TABLE team_member (team_id uuid, staff_id uuid, PRIMARY KEY (team_id, staff_id));
CREATE TABLE team_clinic (team_id uuid, clinic_id uuid, PRIMARY KEY (team_id, clinic_id));

-- About 1 KB a row.
CREATE TABLE patient (
  id uuid PRIMARY KEY, chain_id uuid NOT NULL, clinic_id uuid NOT NULL, family_name text NOT NULL, given_name text NOT NULL,
  born date NOT NULL, history text NOT NULL, insurance jsonb NOT NULL
);
CREATE TABLE visit (
  id uuid PRIMARY KEY, clinic_id uuid NOT NULL, patient_id uuid NOT NULL, staff_id uuid NOT NULL,
  starts_at timestamptz NOT NULL, ends_at timestamptz NOT NULL, state visit_state NOT NULL DEFAULT 'booked',
  reason text NOT NULL, fee numeric(8, 2) NOT NULL, billed_in integer NOT NULL DEFAULT 0
);
CREATE TABLE note (
  id uuid PRIMARY KEY, clinic_id uuid NOT NULL, patient_id uuid NOT NULL, author_id uuid NOT NULL,
  private boolean NOT NULL DEFAULT false, body text NOT NULL, written_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE notice      (id uuid PRIMARY KEY, chain_id uuid NOT NULL, title text NOT NULL, posted_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE notice_read (staff_id uuid, notice_id uuid, PRIMARY KEY (staff_id, notice_id));

-- The rest only makes data and traffic. Things are numbered from 0, and a number gives a thing's key and its owners.

CREATE FUNCTION clinics()  RETURNS bigint IMMUTABLE RETURN greatest(20, 500 * :scale)::bigint;
CREATE FUNCTION people()   RETURNS bigint IMMUTABLE RETURN clinics() * 20;
CREATE FUNCTION patients() RETURNS bigint IMMUTABLE RETURN clinics() * 120;
CREATE FUNCTION visits()   RETURNS bigint IMMUTABLE RETURN patients() * 4;

CREATE FUNCTION roll(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 512 + salt) & 1099511627775)::float8 / 1099511627776;
CREATE FUNCTION key_of(kind text, n bigint) RETURNS uuid IMMUTABLE RETURN md5(kind || n::text)::uuid;

CREATE FUNCTION chain_of(clinic bigint) RETURNS bigint IMMUTABLE RETURN CASE WHEN clinic % 5 < 2 THEN 1 ELSE 2 + clinic / 10 END;
-- Staff and patients are dealt to the clinics in turn, and visits to the patients. They fill eight weeks of working hours.
CREATE FUNCTION doctor_of(visit bigint) RETURNS bigint IMMUTABLE RETURN visit % clinics() + clinics() * floor(20 * roll(visit, 1) ^ 2)::bigint;
CREATE FUNCTION midnight(day bigint) RETURNS timestamptz IMMUTABLE RETURN to_timestamp(1767571200 + day * 86400);
CREATE FUNCTION slot(n bigint) RETURNS timestamptz IMMUTABLE
  RETURN to_timestamp(1767571200 + floor(56 * roll(n, 2)) * 86400 + 28800 + floor(36 * roll(n, 3)) * 900);

CREATE FUNCTION surname(r float8) RETURNS text IMMUTABLE
  RETURN ('{Ander,Berg,Castel,Dun,Ek,Fair,Gold,Hart,Iver,Jans,Kings,Lind,Mont,Nor,Ost,Pem,Quin,Ros,Sand,Thorn}'::text[])[1 + floor(20 * r ^ 1.5)]
      || ('{son,by,wood,ley,man,ford,ton,er,well,gren}'::text[])[1 + floor(r * 100000)::int % 10];
CREATE FUNCTION prose(n bigint, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(('{pain,knee,left,right,review,mild,since,weeks,dose,rest,better,cough,blood,test,normal,refer}'::text[])
                            [1 + floor(16 * roll(n * 256 + k, 4))], ' ' ORDER BY k) FROM generate_series(1, words) k);
