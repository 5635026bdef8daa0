//! Where loads and carriers are, and who is near whom. The unit of length is the reach of a lone truck.

use std::f64::consts::TAU;

use crate::dice::Dice;

/// Towns are this far apart.
const TOWN_SPACING: f64 = 16.0;

pub type Point = [f32; 2];

/// A load or a carrier on the map.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spot {
    pub place: u32,
    pub at: Point,
    /// How far a carrier goes. Of a load, the share of that from which it accepts one, up to 1.
    pub reach: f32,
    pub class: u8,
}

/// If the carrier can fetch the load: its way there, as a share of its reach.
pub fn way(load: &Spot, carrier: &Spot) -> Option<f64> {
    let square = (load.at[0] - carrier.at[0]).powi(2) + (load.at[1] - carrier.at[1]).powi(2);
    let is_near = square < (load.reach * carrier.reach).powi(2);
    (is_near && load.class <= carrier.class).then(|| f64::from(square.sqrt() / carrier.reach))
}

/// A square of blocks, each with the loads that are in it and the carriers that may reach it.
pub struct Map {
    side: f64,
    has_highways: bool,
    loads: Vec<Vec<Spot>>,
    carriers: Vec<Vec<Spot>>,
}

impl Map {
    /// If it `has_highways`, there is one in each row of blocks.
    pub fn new(area: f64, has_highways: bool) -> Self {
        let blocks = vec![Vec::new(); (area.sqrt() as usize + 1).pow(2)];
        Self { side: area.sqrt(), has_highways, loads: blocks.clone(), carriers: blocks }
    }

    /// The nearest point at which a vertex can be.
    pub fn nearest(&self, point: [f64; 2]) -> Point {
        let [x, y] = point.map(|along| along.clamp(0.0, self.side));
        [x as f32, if self.has_highways { y.min(self.side - 1.0).max(0.0).round() } else { y } as f32]
    }

    /// A random point, which is the more likely to be in a town the greater the `crowding` is.
    pub fn anywhere(&self, crowding: f64, dice: &mut Dice) -> Point {
        let wave = TAU * (self.side / TOWN_SPACING).ceil() / self.side;
        let [x, y] = [(); 2].map(|()| dice.unit() * self.side).map(|it| it + crowding * (it * wave).sin() / wave);
        self.nearest([x, if self.has_highways { (y / self.side * self.side.floor()).floor() } else { y }])
    }

    /// The blocks that are within `reach` of a point.
    fn blocks(&self, at: Point, reach: f32) -> impl Iterator<Item = usize> + use<> {
        let last = self.side as usize;
        let span = |along: f32, reach: f32| last.min((along - reach) as usize)..=last.min((along + reach) as usize);
        let (columns, rows) = (span(at[0], reach), span(at[1], if self.has_highways { 0.0 } else { reach }));
        rows.flat_map(move |y| columns.clone().map(move |x| x + y * (last + 1)))
    }

    /// Puts a load on the map or takes it off, and returns the places of its carriers.
    pub fn set_load(&mut self, load: Spot, is_there: bool) -> Vec<u32> {
        self.blocks(load.at, 0.0).for_each(|block| set(&mut self.loads[block], load, is_there));
        self.carriers_of(load)
    }

    /// The same for a carrier.
    pub fn set_carrier(&mut self, carrier: Spot, is_there: bool) -> Vec<u32> {
        let mut loads = Vec::new();
        for block in self.blocks(carrier.at, carrier.reach) {
            set(&mut self.carriers[block], carrier, is_there);
            loads.extend(self.loads[block].iter().filter(|load| way(load, &carrier).is_some()).map(|it| it.place));
        }
        loads
    }

    pub fn carriers_of(&self, load: Spot) -> Vec<u32> {
        let near = self.blocks(load.at, 0.0).flat_map(|block| &self.carriers[block]);
        near.filter(|carrier| way(&load, carrier).is_some()).map(|carrier| carrier.place).collect()
    }
}

fn set(block: &mut Vec<Spot>, spot: Spot, is_there: bool) {
    match is_there {
        true => block.push(spot),
        false => _ = block.swap_remove(block.iter().position(|it| it.place == spot.place).expect("it is listed")),
    }
}
