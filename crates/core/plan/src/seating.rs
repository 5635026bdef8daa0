//! The first placement of cells, relays and checkpoints. The cluster state makes all later ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::NodeId;
use roundhouse_protocol::{Checkpoint, GraphEntry, LayoutPlacement, NodeEntry};

/// The workers, and what each has been given so far.
pub(crate) struct Seating(Vec<Seat>);

struct Seat {
    node: NodeId,
    machine: usize,
    zone: usize,
    /// It also holds the log or serves clients, and so has less room.
    is_shared: bool,
    /// Cells of the measure that is being placed.
    cells: usize,
    /// Cells of the measures before it.
    other_cells: usize,
    kept: usize,
}

impl Seating {
    pub fn new(nodes: &[NodeEntry]) -> Self {
        let (mut machines, mut zones) = (BTreeMap::new(), BTreeMap::new());
        let mut seats = Vec::new();
        for node in nodes.iter().filter(|node| node.roles.worker) {
            let unseen = (machines.len(), 0);
            let (machine, seated) = machines.entry(&node.machine).or_insert(unseen);
            *seated += 1;
            let unseen = zones.len();
            let zone = *zones.entry(&node.zone).or_insert(unseen);
            let is_shared = node.roles.log || node.roles.gateway;
            seats.push((
                *seated,
                Seat { node: node.id, machine: *machine, zone, is_shared, cells: 0, other_cells: 0, kept: 0 },
            ));
        }
        // Machines take turns, or the last free seats would all be on one machine, where two replicas of a cell must not be.
        // Within a turn, the first half of them alternates with the second: replicas take adjacent seats, and machines that
        // are listed together often share a rack.
        let half = machines.len().div_ceil(2);
        seats.sort_by_key(|(turn, seat)| (*turn, seat.machine % half));
        Self(seats.into_iter().map(|(_, seat)| seat).collect())
    }

    /// Places one measure, with `copies` replica nodes and `replicas` checkpoint replicas of each cell.
    pub fn place(&mut self, graph: Arc<GraphEntry>, copies: usize, replicas: usize) -> LayoutPlacement {
        let grid = graph.layout.setup.grid;
        self.0.iter_mut().for_each(|seat| seat.other_cells += std::mem::take(&mut seat.cells));
        let mut seats = vec![Vec::new(); grid.cell_count()];
        for chosen in &mut seats {
            self.fill(chosen, copies, |seat| &mut seat.cells);
        }
        let replica_nodes = self.nodes(&seats);
        seats.iter().flatten().for_each(|&seat| self.0[seat].kept += 1);
        for chosen in &mut seats {
            self.fill(chosen, replicas, |seat| &mut seat.kept);
        }
        let relays = (0..grid.diagonal_count())
            .map(|diagonal| {
                // A cell from another row for each diagonal, so that the relays do not all fall on the first nodes.
                let cells: Vec<_> = grid.cells_on(diagonal).collect();
                replica_nodes[cells[usize::from(diagonal) % cells.len()].index()].clone()
            })
            .collect();
        LayoutPlacement {
            graph,
            replica_nodes,
            checkpoint_replicas: self.nodes(&seats),
            relays,
            stable: Checkpoint::default(),
            pending: None,
            idle_after: None,
            rebuild: None,
            given_up: Default::default(),
        }
    }

    /// Adds the seats of least `load` to `chosen`, in different zones and on different machines if it can, until there are `count`.
    fn fill(&mut self, chosen: &mut Vec<usize>, count: usize, load: fn(&mut Seat) -> &mut usize) {
        while chosen.len() < count {
            let machines: Vec<usize> = chosen.iter().map(|&seat| self.0[seat].machine).collect();
            let zones: Vec<usize> = chosen.iter().map(|&seat| self.0[seat].zone).collect();
            // The zone with the most seats of each load goes first, or the last free ones could all be in one zone.
            let mut peers = BTreeMap::<_, usize>::new();
            self.0.iter_mut().for_each(|seat| *peers.entry((seat.zone, *load(seat))).or_default() += 1);
            let free = self.0.iter_mut().enumerate().filter(|(index, _)| !chosen.contains(index));
            let ranked = free.map(|(index, seat)| {
                let (shares, load) = ((zones.contains(&seat.zone), machines.contains(&seat.machine)), *load(seat));
                (shares, load, seat.other_cells, Reverse(peers[&(seat.zone, load)]), seat.is_shared, index)
            });
            let Some((.., best)) = ranked.min() else { return };
            *load(&mut self.0[best]) += 1;
            chosen.push(best);
        }
    }

    fn nodes(&self, seats: &[Vec<usize>]) -> Vec<Vec<NodeId>> {
        seats.iter().map(|chosen| chosen.iter().map(|&seat| self.0[seat].node).collect()).collect()
    }
}
