// As much of the API's answers as the console reads. `/openapi.json` describes them in full.

/** A controller's number, or null for the directory. */
export type Group = number | null;

export interface Cluster {
  archive: string | null;
  backup?: { time: string; lag_ms: number } | null;
  protocol?: number;
  nodes: Node[];
  balancer: Balancer;
  outages: { controller: Group; needs: string[] }[];
}

export interface Node {
  name: string;
  region: string;
  url: string;
  up: boolean;
  draining: boolean;
  build?: { version: string; newest_protocol: number } | null;
  load: { busy: number; requests_per_second: number } | null;
  replicas: Replica[];
}

export interface Replica {
  controller: Group;
  leader: boolean;
  led_by: string | null;
  running: boolean;
  ready: boolean;
  arriving: boolean;
  log_bytes_per_second: number;
  files_to_archive: number;
  archive_failure: string | null;
}

export interface Balancer {
  paused: boolean;
  moves: Move[];
  lost_regions: string[];
  given_up: string[];
  slow: Record<string, number>;
}

export interface Move {
  controller: Group;
  from: string[];
  to: string[];
  reason: string;
}

export interface Placement {
  directory: PlacedGroup;
  controllers: PlacedGroup[];
  splits: { parent: number; child: number }[];
}

export interface PlacedGroup {
  id: Group;
  range: { first: string; last: string } | null;
}

export interface Kind {
  name: string;
  owner: string | null;
  fields: { name: string; type: string | { optional?: unknown } }[];
  indexes: Index[];
}

export interface Index {
  name: string;
  on: string[];
}

export interface Page {
  objects: { id: string; seq: number; time: string; fields: Record<string, unknown> | null }[];
  next: string | null;
  at: string;
}
