//test:fleet

package shops
