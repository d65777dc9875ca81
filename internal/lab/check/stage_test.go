// The judge lets a healthy branch be late only seldom, which a starved fleet cannot meet.
//test:alone

package check
